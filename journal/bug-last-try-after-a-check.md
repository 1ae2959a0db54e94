# Open: a script's last try is refused its store after check runs

**Found by** a test of the clients and launchers, in 4 of 4 runs.

**How it shows.** Before each try, a script runs the program without a join, and with a variable of its own. A try that it starts by `exec`, as `bash -c` does its last command, is refused its store. Nothing is lost.

**Cause,** by reading. The digest of a run's variables [is salted](bug-notes-confirm-a-password.md) with the script's auxiliary vector and environment. An `exec` replaces both.

**No fix was tried.** It needs a salt that other users cannot read, and that outlasts an `exec`. The salt stays, since the bug that it ended was worse.

**Test.** `test_known_issue_a_last_try_by_exec_resumes_after_checks`.
