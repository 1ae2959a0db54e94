# A result in another layout counted from another rank's first index

**Found by** a test of the Python module.

**How it showed.** After a resize, a rank that had counted from 1 read the next cell.

**Cause.** The first index came from the lowest old owner of the rank's new cells.

**Fix.** It comes from the rank's own old block. Only a rank that the round did not have still takes an owner's.

**Cost.** The index follows a block's values, so that block is read even if none of its cells is needed. If it is lost, `open` says so.

**Tests.** `a_rank_counts_from_its_own_first_index_in_a_block_that_other_ranks_had` in `crates/coscatter/tests/end_to_end/resizes.rs`. Seen to fail without the fix.
