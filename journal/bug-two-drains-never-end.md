# Two finished drains revived each other

**Found by** a check of recorded histories under random faults. A rank was drained to a spare and back. It then moved over a hundred times in 40 s, with no commit.

**Cause.** Each lease extended every drain that had once had its rank, and the old stores recurred.

**Fix.** [A move names processes](moves.md), and no lease extends a drain.

**Test.** `test_a_rank_that_is_drained_back_to_its_first_store_stays_there` in `bindings/tests/test_moves_drains.py`, which fails on 0.2.0.
