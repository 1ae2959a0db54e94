# A fault of an absorber during a host's return lost blocks, or stopped the job

**Found by** an outside check of [the new moves](moves.md). One rank was returning, and the other's absorber was paused or killed.

**Cause.** A returning launcher was told to start any rank that the leader missed, with no poll, though its process was by then the last holder.

**Fix.** Ranks start without a lease only if none of them answers elsewhere, and no return has begun.

**Test.** `test_a_returning_host_waits_for_an_absorber_that_is_paused_with_the_last_copies` in `bindings/tests/test_moves_returns.py`.

A repair also believed a process that no epoch had admitted, which was [a bug of its own](bug-newcomers-word-loses-blocks.md).
