# A drain that was called off stopped the job in silence

**Found by** a check of recorded histories under random faults. The command was ended early. No round was decided again, and nobody warned.

**Cause.** Only the leader had heard of the drain. Its own vote in each failing poll extended the drain, which held all calls.

**Fix.** [A move names processes](moves.md). Only the command keeps a drain alive, and only the takers a lease. A rank warns of a round that a drain holds.

**Test.** `test_a_drain_that_only_the_leader_has_heard_of_is_called_off` in `bindings/tests/test_moves_drains.py`, which fails on 0.2.0.
