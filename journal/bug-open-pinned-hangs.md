# `open` of a pinned round hung when the rank's own file was bad

**Found by** a test of failing disks on real processes.

**How it showed.** There was no answer if the file gave EIO, or was damaged while the partner was dead or a round was open.

**Cause.** The wait: the call was parked until the block had been loaded from this rank's own disk. Nothing asked the copy after a read error, or in a round, and nothing gave up on a dead holder.
`outcome` shared that wait, and a disk that refused the repaired file held both.

**Fix.** A block that a caller waits for is fetched into memory from any holder, ahead of other repairs, whether or not the disk takes it. After three timeouts of failed tries the caller gets *unavailable*.
A disk that is only slow is waited for, with a warning.

**Cost.** None.

**A wrong first try** asked the copy only if the file was known to be bad. Seeds 489, 1135 and 2698 of `--checkpoints` then got *unavailable* after three passing errors.
It also gave up after one timeout, where a read has three. In seed 1135 that was only two tries.

**Tests.** `bad_files_keep_no_caller_from_the_other_copies_even_in_a_round_or_on_a_full_disk`,
`callers_are_answered_when_one_copy_is_bad_and_the_holder_of_the_other_is_dead`,
`a_caller_gets_its_block_from_the_copy_while_its_own_disk_cannot_load_it`.
