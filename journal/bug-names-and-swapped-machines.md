# With machines in other places, a store's name was not compared

**Found by** the check of how jobs start.

**How it showed.** A program with no name took another such program's stores: 4 for 40. A renamed one began at step 0 beside its results, in silence. Programs that were run as `python3 /dev/stdin` resumed each other even in place.

**Cause.** Only a rank's own folder was refused, and that is new after a swap. All unnamed jobs had one digest, and `stdin` passed for a name.

**Fix.** The stores beside a rank's own are judged by the same rule, and a job without a history stops if one has another name's commits (`control/other_jobs.rs`). A program that comes by a descriptor has no name.

**Test.** `a_job_does_not_begin_beside_the_results_of_another_name_and_is_told_how_to_resume_them`, `test_a_program_without_a_name_takes_no_stores_when_the_machines_have_changed_places`, `test_programs_that_come_by_a_descriptor_do_not_resume_each_other`.

**Cost.** A new job needs a folder without another's results.

**What failed:** at first the refused start left a promise under the wrong name in its new folders, which then refused the right one. A store with nothing but a promise is now nobody's.
