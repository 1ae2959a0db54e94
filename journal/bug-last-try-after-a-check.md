# A script's last try was refused its store after check runs

**Found by** a test of the clients and launchers, in 4 of 4 runs.

**How it showed.** Before each try, a script ran the program without a join, and with a variable of its own. A try that it started by `exec`, as `bash -c` does its last command, was refused its store. Nothing was lost.

**Cause.** The digest of a run's variables [is salted](bug-notes-confirm-a-password.md) with the script's auxiliary vector and environment. An `exec` replaces both.

**Fix.** The script's first run keeps that salt for the later ones, as a link in a folder that only the user can enter. A link appears whole, and unlike a file's contents it needs no room.

**Cost.** Two more inodes in `/dev/shm` for each script. Without them each run has the salt that it had before.

**Tests.** `test_a_last_try_by_exec_resumes_after_checks`, `test_a_last_try_by_exec_of_another_case_is_refused`, `test_only_its_user_can_read_the_salt_of_a_scripts_notes_and_it_ends_with_the_launch`.
