# Open: a start is refused for a block that is stored during its roll call

**Found by** the simulator, in seed 4402 of the default mix, once other fixes had dealt it afresh.

**How it shows.** Rank 0 comes back on an empty disk. Before it has caught up, its partner does too, and stops as *stores missing*. By then rank 0 had had the named block for 31 ms. Nothing is lost.

**Cause,** by the trace. Rank 0 had all of the block's bytes, but was still syncing them when it began the roll call.

**No fix was tried.** A rank could answer once its pending blocks are stored.

**The judge now excuses it,** for a block that an earlier joiner has stored since the last start. That is looser than before, and no fix.

**Test.** `known_issue_a_start_is_refused_for_a_block_that_is_stored_during_its_roll_call` runs the seed without that excuse.
