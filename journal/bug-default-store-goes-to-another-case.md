# A default store gave a crashed case's results to another

**Found by** the check of how jobs start.

**How it showed.** `app.py 1 3` crashed, and the printed command with `app.py 10 3` gave 24 for 60. So did two MPI cases within one `coscatter run -n 1`, with nothing edited.

**Cause.** A store that had had one world went to any arguments, as [was decided](which-world-resumes.md) for jobs that get more steps. And a communicator's world named its launch by its key, which is new for each join, so each case passed for a later launch.

**Fix.** New arguments are refused once, with the command that confirms them. A communicator's world knows the `coscatter run` around it.

**Test.** `a_job_of_one_world_resumes_under_new_arguments_time_after_time_but_only_once_the_user_says_so`, `a_world_of_one_does_not_resume_the_crashed_case_before_it_in_the_default_store`, `test_a_communicators_world_does_not_resume_the_crashed_case_before_it`.

**Cost.** One `touch` for a job that gets more steps. A default store of 0.1 has no names, and still goes to any arguments of its job.
