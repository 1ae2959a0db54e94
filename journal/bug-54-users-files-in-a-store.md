# Bug 54: a resumed job deleted a user's own files in the store

**Found by** a tester of the operator's tools.

**How it showed.** `rank-0/block-2.dat` and `rank-0/damaged-cells2.txt` were gone after a restart.

**Cause.** The store knew its files by a prefix.

**Fix.** Only the exact forms that it makes count (`store/names.rs`). The close of a temporary store, which removed the whole folder, now removes only those too. A user's file that is called `state` or `job` still can't be told from a damaged one.

**Cost.** None.

**Tests.** `a_users_own_files_outlast_a_restart_a_repair_and_the_close_of_a_temporary_store` in `crates/coscatter/src/store/tests/outsiders.rs`. Seen to fail without the fix.
