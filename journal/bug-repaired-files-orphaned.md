# A job with only checkpoints kept repaired files for good

**Found by** a test of the store on real processes.

**How it showed.** Damaged files stayed as `orphaned-*` after their repair, with a warning that they had no good copy.

**Cause.** "The job has no commit" looked only at the kept scatters.

**Fix.** It looks at the checkpoint too.

**Cost.** None.

**Tests.** `damaged_files_go_after_their_repair_in_a_job_that_has_only_a_checkpoint`.
