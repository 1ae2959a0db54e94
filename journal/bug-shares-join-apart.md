# Absorbers' shares joined apart, and split a drained host

**Found by** reading the code of drains. If one absorber was slow or failed, the host kept some of its ranks.

**Cause.** Each share had a lease of its own.

**Fix.** [A move names processes](moves.md), with all shares under one lease. A voter answers no roll that has only some of them.

**Test.** `test_a_drained_host_stays_whole_if_only_one_of_two_absorbers_can_start_its_share` in `bindings/tests/test_moves_drains.py`, which fails on 0.2.0.
