# `status` overlooked a job under another of the user's groups

**Found by** an outside test of the operator's commands. It said that the user had no rank, or took another job for the only one.

**Cause.** The kernel hides a process's descriptors from other groups, and that counted as having no job locator.

**Fix.** Such a process is known by the name of the library's thread. `status` and `drain` then name its group, and guess no job.

**Test.** `test_status_names_the_group_under_which_the_job_runs` in `bindings/tests/test_other_group.py`, which fails on 0.2.0.
