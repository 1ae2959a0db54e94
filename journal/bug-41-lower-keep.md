# Bug 41: resuming with a lower `COSCATTER_KEEP` passed the memory bound

**Found by** the review that opened this round.

**How it showed.** From 32 to 2, the join took 265 MiB against a bound of 80. On a full quota the lower setting also freed nothing.

**Cause.** A rank loaded its block of every kept round, and only the next commit expired the surplus. On a full disk there was no next commit.

**Fix.** Only the last `keep` blocks are held in memory. An older one is loaded when it is opened or read, into the place of the one cached copy. Expiring the surplus at the start would have been simpler, but would delete results under a program that came only to read them.
The surplus now also expires with a round that fails as *disk*. That record must be saved by most voters, unlike other such failures, since blocks are deleted on its word.

**Cost.** Opening such a round takes a read of its block. If most voters cannot write at all, that one round waits and does not fail.

**Tests.** `a_job_that_resumes_with_a_lower_keep_stays_within_its_memory_bound` and `a_full_disk_expires_the_rounds_beyond_a_lower_keep` in `crates/coscatter/tests/end_to_end/resuming.rs`. Seen to fail without the fix. `rounds_beyond_a_lower_keep_can_be_opened_and_read_until_the_next_commit_also_after_lost_disks` guards the fix.
