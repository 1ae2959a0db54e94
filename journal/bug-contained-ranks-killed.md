# A spare killed its joined ranks if they ran in a container

**Found by** an outside test of spares and drains. Under `unshare --user`, a spare ended its ranks 15 s after they had joined.

**Cause.** The launcher learned of the join only through its own descriptor in `/proc`, which a contained rank may not open.

**Fix.** The job's reply says when a share has joined. Ranks also inherit the launcher's file, and so can say from a container that they are superseded.

**Test.** `test_a_spare_keeps_its_ranks_that_have_joined_from_a_container` in `bindings/tests/test_moves.py`, which fails on 0.2.0.
