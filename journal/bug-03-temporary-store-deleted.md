# Bug 03: a failed start, or an exception, deleted a temporary store with its commits

**Found by** the review that opened this round.

**How it showed.** A join that met a read error removed the store, and so did one that timed out with a damaged state and intact blocks. A world of one with a key removed it whenever it was dropped.

**Cause.** Removal was armed for every temporary folder, and disarmed only by an intact state in a world of several.

**Fix.** Removal is armed only for a folder that held none of a store's files, and is disarmed by the first save if a key can find the folder again. Otherwise only a `close` removes it. A sibling the other way round: a temporary store whose rank was killed between the close and the removal is now removed at the next start, and not resumed.

**Cost.** A world of one with a key that ends without `close` leaves its folder in `TMPDIR`, as larger worlds do.

**Tests.** `only_a_close_removes_a_temporary_store_that_an_earlier_process_has_left` and `a_temporary_store_whose_removal_was_cut_short_is_not_resumed` in `crates/coscatter/src/store/tests/outsiders.rs`; `a_world_of_one_with_a_key_that_is_dropped_keeps_its_commits_for_the_next_start` in `crates/coscatter/tests/end_to_end/outsiders.rs`. The first two failed without the fix. The third passed by then, since the new choice of temporary folders had already taken in that half.
