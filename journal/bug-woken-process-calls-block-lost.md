# A fenced process that woke could call an expired block *lost*

**Found by** a test of fencing on FUSE, twice in 198 runs.

**How it showed.** The process woke in its join, finished it, and gave *lost* before it stopped.

**Cause.** By reading: its successor had deleted the expired file from their shared store. The store reported it gone without a look at who has the folder, and other holders answered "missing".

**Fix.** A store says nothing against a file before it has seen that no successor has taken over. A holder answers *expired*, which is no loss. The runs on FUSE were not repeated.

**Cost.** None.

**Tests.** `a_block_that_a_successor_has_let_expire_is_not_reported_gone_to_the_process_that_wakes`,
`a_block_is_not_given_up_for_a_holder_that_is_busy_cannot_read_it_or_has_seen_it_expire`.
