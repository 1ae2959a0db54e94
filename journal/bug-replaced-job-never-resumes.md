# A job with a replacement from elsewhere did not resume

**Found by** a check of [the fix](bug-replacement-of-the-next-case.md) that caused it.

**How it showed.** A machine had joined by `--replace=ID` from another job of the scheduler. When all ran their commands again, they waited out the join.

**Cause.** The replacement took the job's site only from a running rank, and none was running.

**Fix.** On a store with a history, which shows whose it is, it takes the site of a rank whose store has one too. [Taking that of any rank](bug-resumed-replacement-drops-the-site.md) gave wrong answers.

**Test.** `test_a_replacement_that_names_the_job_may_run_in_another_folder`.
