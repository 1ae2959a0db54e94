# A batch job that finishes after a takeover is recorded as failed

**Open.** Found by an outside test of the manual on a real Slurm. The results are right.

**Cause.** `srun` gives the worst exit code of any node, and a lost or drained node's launcher does not exit with 0. No fix was tried.

**Test.** `test_a_job_that_finishes_after_a_takeover_is_recorded_as_completed` in `bindings/tests/test_batch_script.py`, which is expected to fail.
