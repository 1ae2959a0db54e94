# After a resume with replacements, another case was summed into the job

**Found by** a test of the clients and launchers, in [the fix](bug-replaced-job-never-resumes.md) that caused it, in 3 of 3 runs.

**How it showed.** Launchers with `--replace=ID`, true or stale, resumed a job. Another case, in another folder and on an empty store, joined them: 102 for 3.

**Cause.** Such a launcher dropped its site, and no site matched any.

**Fix.** It keeps its site. It overlooks another only if both stores are of the job that it names.

**Cost.** Up to 11 bytes in each announcement, and [one kind of resume](bug-replaced-job-never-resumes.md#what-stays).

**Test.** `test_a_job_that_resumes_with_replacements_still_refuses_another_folder`, and `a_resumed_replacement_takes_another_site_only_from_a_store_of_the_job_that_it_names`.
The first form of the former could never pass: it counted the lost machine's steps as the newcomer's, since both had one name.
