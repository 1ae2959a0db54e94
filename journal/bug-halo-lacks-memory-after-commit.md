# A halo's commit was lost on a rank that lacked memory

**Found by** a test of the Python module.

**How it showed.** Under a limit on its address space, one rank got *no memory* from the wait of a round that had committed. The other had the total.

**Cause.** The room for merging, and perhaps the dense block, were allocated after the commit. `shared` likewise allocated its lists after each round, and gave the error to that rank alone.

**Fix.** The room is taken before the round, and the block is made dense before the vote. `shared` refuses its next round for a lack of memory, and reads its last result without lists.

**Cost.** A begun round holds that room until its wait: 16 KiB, or all terms of one cell if those are more.

**Tests.** `a_halos_commit_needs_no_more_memory` in `bindings/tests/programs/outcomes.py`. Seen to fail without the fix. No test makes just the dense block fail.
