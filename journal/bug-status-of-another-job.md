# Bug: `coscatter status --job` showed another job that had the same key

**Found by** a tester of the operator's tools.

**How it showed.** Two jobs on one machine shared a key file. Asked about the one that was paused, `status` showed the other's rounds, and exited with 0.

**Cause.** After the job's seeds it asked every rank on the machine that had the key.

**Fix.** It asks only at the sockets that the chosen job's processes hold. With a key and no `--job` it still asks all, as nothing has chosen one.
The tester also saw a store of an earlier version refused with "remove it", since its folder was open to others. The error now says to change the mode.

**Cost.** One more listing of the ranks' descriptors; not measured.

**Tests.** `a_job_that_is_paused_is_not_answered_for_by_another_with_its_key` in `crates/coscatter-cli/tests/status/main.rs`. It failed without the fix.
