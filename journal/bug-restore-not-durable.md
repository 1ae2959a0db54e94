# `store restore` reported success before the blocks were on the disk

**Found by** a test of the operator's tools.

**How it showed.** After `mv` to another file system, a restore and a power loss, every store had its new state and empty blocks. The job started, and all results were *lost*.

**Cause.** `cp` and `mv` sync nothing, and the restore synced only the state.

**Fix.** It syncs every file in use, and the folder, before it saves the state. The manual asks for `sync` after a backup.

**Test.** `test_restored_stores_have_their_blocks`, which copies a loop device's image for the power loss, and fails on release 0.2.0.
