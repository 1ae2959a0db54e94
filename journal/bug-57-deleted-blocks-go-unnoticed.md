# Bug 57: a running rank vouched for blocks that had been deleted

**Found by** a tester of the operator's tools.

**How it showed.** A rank's block files were deleted. A recovery completed with nothing at risk, and one lost disk then lost the kept rounds.

**Cause.** Files were looked at only when they were loaded. And an owner did not store its block again from its memory.

**Fix.** The store looks for its sealed files once a second, and before each save of a recovery. One that is gone, or was cut or swapped and no longer verifies, is reported, and its rank stores it again before its next round. A file that is deleted while it is written fails its seal.
An owner encodes the block from its memory (`results/rewrite.rs`), and a rank that asks for it meanwhile waits. At first the owner tried to fetch it before that, and two ranks that had both lost their files waited for each other.

**Cost.** See [bug 55](bug-55-scratch-purge.md). A rank that needs a block waits while its owner's disk refuses it, where it used to go on without.

**Tests.** `blocks_that_are_deleted_under_a_running_rank_are_stored_again_even_if_only_memory_has_them` and `a_rank_that_waits_in_a_round_stores_its_deleted_block_again_for_a_partner_that_needs_it_first` in `crates/coscatter/tests/end_to_end/outsiders.rs`; `a_block_whose_file_is_deleted_cut_or_swapped_is_reported_and_one_that_is_put_back_is_not` in `crates/coscatter/src/store/tests/outsiders.rs`. Seen to fail without the fix.

**Found by a tester of this fix.** Nothing was stored again while a rank waited in a round, and no round follows a `close`. An owner now writes its blocks also while it waits for slow callers. A `close` looks for the files, and writes them once more before it returns. Copies are made again at the next start. The tests are `a_close_stores_deleted_blocks_again_from_memory` and `a_rank_that_waits_for_a_slow_caller_stores_its_deleted_block_again`, each of which fails without its part of the fix.
