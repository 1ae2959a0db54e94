# A start was refused for a block that was stored during its roll call

**Found by** the simulator, in seed 4402 of the default mix, once other fixes had dealt it afresh.

**How it showed.** Rank 0 came back on an empty disk. Before it had caught up, its partner did too, and stopped as *stores missing*. By then rank 0 had had the named block for 31 ms. Nothing was lost.

**Cause.** A rank answered a roll call only for its synced files. Rank 0 had one block that lacked only its sync, and its own in memory, which its disk had refused before.

**Fix.** A rank also answers for the kept blocks that it can store without help (`Results::held`). The rule of custody is unchanged: if it never stores one, the job still gives up nothing while a replaced store is missing.

**What failed.** The judge was first made to excuse the stop, which was no fix. That excuse is gone. Then only blocks that awaited their sync were counted, and the seed still failed, for the one in memory.

**Test.** `a_start_is_not_refused_for_a_block_that_is_stored_during_its_roll_call` runs the seed, and failed without the fix. A change to the messages can deal that seed afresh.
