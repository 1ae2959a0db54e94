# A case in the background resumed the last one's store

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** a check of the guards of stores, which saw it once with `setsid` under `mpirun -n 1`.

**How it showed.** A rank's script detached its second case. That printed the first one's sum. It repeats under both MPIs and `coscatter run`, once the case's parent has ended before the join.

**Cause.** A store knew a rank's start by the process that the launcher had started. A detached process has lost that ancestor, and passed for a new start.

**Fix.** The store also records the launcher's own id for the start, and either one counts. MPICH has none, so its socket to the rank stands in.

**Test.** `test_a_case_that_has_lost_its_ancestors_shares_no_store_with_another`.

**Second fix,** for launchers without an id, and MPICH with its socket closed. A detached process stays in its script's session and group. If the leader of one is no ancestor, and has the same rank and job from the launcher, that is the script.
The session alone would not do: ranks that a user starts from one shell share it, and must resume. At first this [took a pipeline's first command for the script](bug-pipeline-leader-taken-for-script.md).

**Tests.** `test_a_detached_case_shares_no_store_under_a_launcher_without_an_id`, `test_a_detached_case_shares_no_store_under_mpich_with_its_socket_closed`, `test_ranks_that_one_shell_starts_in_the_background_resume_again_and_again`.

## What stays

Under such a launcher, a detached case that has also called `setsid`, or whose script has ended or leads neither a session nor a group.
It has a rank's variables, and no living process with those is its ancestor or leader. So has a rank that a service manager or a user's shell starts anew, and that must resume.

**Test.** `test_known_issue_a_case_in_its_own_session_shares_no_store_under_a_launcher_without_an_id`.
