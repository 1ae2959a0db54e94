# A drain with absorbers on a shared store killed the job

**Found by** an outside test of spares and drains. Each absorbed rank met the lock of the process that it was to replace. Its launcher then ended its own healthy ranks.

**Cause.** The supervisor took any rank that ended for one that the job needs, even if it had never joined.

**Fix.** [A move names processes](moves.md), and a launcher gives back a share that cannot join. That revokes the whole move, and fails a drain with a message. A spare goes back to waiting.

**Test.** `test_a_drain_fails_and_the_job_goes_on_if_the_absorbers_share_the_drained_hosts_store` in `bindings/tests/test_moves_drains.py`, which fails on 0.2.0.

**Cost.** Such a drain still cannot succeed, since the old process holds its lock until it is superseded.
