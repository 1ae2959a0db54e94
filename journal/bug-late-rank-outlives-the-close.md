# A spare did not end with its job, since one of its ranks had loaded too late

**Found by** `test_a_job_resumes_on_its_spares_though_the_hosts_that_they_replaced_start_too`, once, on a busy machine.

**How it showed.** A job resumed and closed. One spare's launcher stayed.

**Cause.** The job had asked that spare for two ranks. It could go on as soon as the first came, with the old host's process as the second, and closed soon after. The spare's second process was left to wait for a job that had ended.

**Fix.** When a job closes, a launcher ends those processes that it has taken back and that have not joined.

**Test.** `test_a_spare_ends_with_the_job_though_one_of_its_ranks_has_loaded_too_late`, which failed before.

**A test that was wrong.** In that run the old host keeps one rank and loses the other, so its launcher rightly exits with 1. The first test demanded 0.
It now demands 1 of a replaced host that has lost a rank, and 0 of all others.

**Cost.** None.
