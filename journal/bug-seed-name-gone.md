# A seed's name that had gone stranded the job

**Found by** an outside test of drains. Once a job had left its seeds' hosts and one name was removed, its machines never met again. With no name left, no rank could restart.

**Cause.** A launcher dropped its reserve seeds if the *resolved* seeds had changed. And the settings were refused before reserve seeds were looked at.

**Fix.** The note holds the seeds as written. If no name resolves, the addresses that the launcher knows stand in, for itself and for its ranks. They do not count as seeds when the next reserve seeds are worked out, or the second restart would have none.

**Test.** `test_a_job_that_has_left_its_seed_resumes_whatever_becomes_of_the_name`.
