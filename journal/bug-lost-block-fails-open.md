# One lost block failed every `open` of its round in another layout

**Found by** reading.

**How it showed.** Both copies of a block were gone. `open` in another layout gave *lost* on every rank, also on those that needed none of its cells.

**Cause.** The old layout was put together from the labels of all blocks, and confirmed by the round's digest.

**Fix.** Each label says where its own block lies, under a checksum. So the layout is made of the labels that are left, and its gaps count as lost, for `open` and for `read`.
Such an `open` also no longer has the rank's old block loaded into memory first. The first guess, that this needs a new format, was wrong.

**What is less exact after a loss.** A true gap of the grid reads as *lost* too. Of several lost owners the lowest is named. Pairs of reals can be opened as complex values, since only the digest tells them apart.

**Test.** `a_lost_block_fails_only_the_opens_and_reads_in_another_layout_that_need_its_cells`. Its first step was the expected failure.

## What stays

A rank whose *own* old block is lost still gets *lost*: only that block says whether the rank counts from 0 or from 1, and [a guess gave wrong cells](bug-first-index-of-another-rank.md).
A fix needs every rank's first index in every block. The expected failure is `known_issue_a_rank_whose_own_old_block_is_lost_opens_its_round_in_no_layout`.
Labels from before format 6 have no place, so their rounds still need all blocks.
