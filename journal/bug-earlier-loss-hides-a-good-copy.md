# After an earlier loss, a second block was given up beside a good copy

**Found by** a test of [the fix](bug-stale-store-passes-for-current.md) that caused it.

**How it showed.** While one given-up block was kept, both copies of another were damaged. It read as *lost*, though a left-over folder had it.

**Cause.** To end a needless stop, one recorded loss turned off the look at such folders for blocks that are found damaged later.

**Fix.** That change was undone, which brought the needless stop back. Now the count of who has caught up names the lost blocks, where it had only said that there were some.
A rank stops exactly if a folder beside it has one of them. Saying only whether a loss is new would have left needless stops for new losses.

**Cost.** About 20 bytes for each lost block, once in an epoch along the tree.

**Tests.** `a_folder_that_is_left_over_stops_no_rank_for_a_lost_block_that_it_lacks_too`, which was the expected failure,
and `a_folder_that_is_left_over_stops_a_rank_if_it_has_the_last_good_copy_though_an_earlier_loss_is_kept`.
