# Bug 65: the printed command to resume dropped the job's settings

**Found by** a tester of the operator's tools.

**How it showed.** After `COSCATTER_KEEP=8 coscatter run ...` it resumed with 4, and deleted four rounds. After `COSCATTER_JOB=tide ...` it was refused.

**Cause.** It repeated only the arguments.

**Fix.** It begins with `env` and the `COSCATTER_*` variables that the launcher was given. The key is left out, and the message asks for it if there was one.

**Cost.** None.

**Tests.** `the_printed_command_has_the_jobs_settings_but_not_its_key` in `crates/coscatter-cli/tests/resuming.rs`, which runs the printed line. It failed without the fix.
