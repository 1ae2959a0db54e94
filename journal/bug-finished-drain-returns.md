# A finished drain came back with its host, and froze the job

**Found by** an outside test of spares and drains. A drained host ran its command again within 15 s. The job stopped, or the host was drained again unasked.

**Cause.** A drain counted as unfinished whenever one of its old stores was on the roster.

**Fix.** [A move names processes](moves.md), whose names never recur.

**Test.** `test_a_finished_drain_does_not_come_back_with_its_host` in `bindings/tests/test_moves_drains.py`, which fails on 0.2.0.
