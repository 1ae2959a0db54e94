# A block that was deleted just before its commit was never stored again

**Found by** the check of upgrades, and traced by a test of the store on real processes.

**How it showed.** A synced file was deleted while a slow disk kept the round open. The block stayed only in memory, `status` did not list its rank, and a checkpoint that named the round failed.

**Cause.** The deletion was an event in a queue. It was taken out while the commit was still being saved, found to be of no kept round, and dropped.

**Fix.** Repair compares what the rank should hold with what it has, whenever either changes. The queues are gone, and every turn of a debug build asserts that each lacking block is wanted.

**Cost.** One pass over the kept blocks' names at each seal and outcome.

**Tests.** `a_block_that_is_deleted_before_its_commit_is_heard_is_stored_again`.
