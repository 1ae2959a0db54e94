# The join of a job that had grown exceeded the memory bound

**Found by** a test of the operator's tools on real processes.

**How it showed.** One rank became eight. Rank 0 took 275 MiB in its join, against a bound of 119.

**Cause.** A rank loaded its own kept blocks, whatever size the job had had.

**Fix.** Blocks of a smaller job stay on the disk, like pinned ones, and a start that may resize loads nothing before its epoch. That join took 9 MiB.

**Cost.** With `resize`, blocks are loaded after the recovery and not during it.

**What remains.** An `open` in the old layout loads the rank's old block, which that layout's bound counts. Reads [no longer do](bug-grown-job-reloads-blocks.md).

**Tests.** `a_job_that_has_grown_catches_up_without_loading_its_old_blocks`.
