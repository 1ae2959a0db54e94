# A job with a replacement from elsewhere did not resume

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** a check of [the fix](bug-replacement-of-the-next-case.md) that caused it.

**How it showed.** A machine had joined by `--replace=ID` from another job of the scheduler. When all ran their commands again, they waited out the join.

**Cause.** The replacement took the job's site only from a running rank, and none was running.

**Fix.** On a store of the job that it names, it takes the site of a rank whose store is of that job too. [Taking that of any rank](bug-resumed-replacement-drops-the-site.md) gave wrong answers.

**Test.** `test_a_replacement_that_names_the_job_may_run_in_another_folder`.

**A test of that fix found** that a job with only unstored rounds still waited. Only blocks counted as a history, and now the saved state does.
Test: `test_a_job_without_blocks_resumes_with_a_replacement_from_another_folder`.

## What stays

The same test found this. All machines but one have been replaced from elsewhere, and that one has lost its disk as the job resumes. No store records the job's site, so that machine looks just like another folder's case.
Letting it in was tried, as the first fix, and summed two cases. Recording the site in the store would mend it, and was not tried.

A later check of resumes showed that one replacement is enough, if it is the one that loses its disk. The site is waived only between two stores of the job.
Waiving it for an empty store was not tried, since that would let in a next case that has kept the id.

**Tests.** `test_known_issue_a_job_resumes_whose_only_machine_at_its_site_has_lost_its_disk`, `test_known_issue_a_job_resumes_whose_replacement_from_another_folder_has_lost_its_disk`, and `test_such_a_job_resumes_under_its_name` for the way out.
