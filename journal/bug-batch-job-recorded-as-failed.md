# A batch job that finished after a takeover was recorded as failed

**Found by** an outside test of the manual on a real Slurm. The results were right.

**Cause.** `srun` gives the worst exit code of any node, and a lost or drained node's launcher does not exit with 0.

**Fix.** With `--list-finished`, a launcher names each rank that ends with 0 after the close. `job.sbatch` takes those lines out of the output, and succeeds if they name all ranks. Otherwise it exits as `srun` did.

**Not chosen.** Counting the launchers that exit with 0: an idle spare would make up for a rank that fails after the close. Files: the nodes may share no disk.

**Test.** `test_a_job_is_recorded_as_completed_after_a_takeover_if_all_its_ranks_end_well`, which was an expected failure.
