# A variable that only a script's last command had did not tell its case apart

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** a check of [the comparison of scripts' variables](bug-script-passes-over-its-first-case.md).

**How it showed.** Each rank ran `bash -c './app; FINE=1 ./app'`, and one passed over the first case. The two cases were summed.

**Cause.** A shell starts its last command by `exec`. No script is then left to compare the program's variables with.

**Fix.** Under `coscatter run`, a rank also compares them with the launcher's. Those changes count against ranks that are more processes away from their launcher, as one is whose script has a case still to run.
They cannot count against all, since the manual lets a wrapper give each rank its own variables before an `exec`.

**Cost.** A wrapper that does so, and that also runs only some ranks under [a tool that the library does not know](bug-own-variables-under-a-tool.md), needs a `COSCATTER_WORLD`. A joining rank sends three more bytes for each changed variable.

**Tests.** `test_a_variable_of_only_the_last_command_tells_its_case_apart`, `test_each_rank_may_have_its_own_variables_if_all_scripts_execute_their_command`.

**A test of that fix found** that `./app; FINE=1 timeout 60 ./app` was still summed: `timeout` above one rank counted like the shell above the other.
[Known tools now count as no process](bug-own-variables-under-a-tool.md). The first test above has that case, and failed before.

## What stays

Under `coscatter run`, a last command that runs the program as its child and is no known tool, such as `./run.sh`. It looks like a script that has given its rank its own variables before an `exec`, which is allowed. No fix was tried.

**Test.** `test_known_issue_a_variable_of_a_last_command_under_an_unknown_tool_tells_its_case_apart`.

Under other launchers, nothing shows what a rank was given once its script has gone. Slurm's daemon is another user's. The others add variables of their own for each rank or host, which would keep the ranks of one case apart.
That is by reading: the rule was not tried on them.

**Test.** `test_known_issue_under_mpirun_a_variable_of_only_the_last_command_tells_its_case_apart`.
