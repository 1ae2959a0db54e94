# Each move in a resized job stood still for half the join timeout

**Found by** an outside test of the operator's commands. In a job that was started with `--resize` on a shared store, a drain or the takeover of a hung host took 150 s.

**Cause.** A start that may resize waits for its folder's lock, since a job may be shrinking in place. A launcher gives that setting to every rank that it ever starts, and the old process keeps its lock until it is fenced.

**Fix.** A start that has a lease does not wait.

**Test.** `test_a_resized_job_is_drained_without_a_wait_for_the_old_locks`.
