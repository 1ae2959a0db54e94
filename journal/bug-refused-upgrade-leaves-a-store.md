# Bug: after a refused upgrade, the old version was refused too

**Found by** a tester of the fixes to the store.

**How it showed.** One rank had an empty disk. The others refused their old stores, and said to resume with the version that wrote them. That version then refused the new rank's store.

**Cause.** A new store got its `state`, with the format's header, as soon as it was opened.

**Fix.** The file is written as before, to see that the disk takes it, and is then emptied until the store's first write, which comes once all ranks have joined. To remove it after a failed join would not do, since launchers kill the ranks that wait.

**Cost.** Two more syncs in a new store's first join; not measured. Until then it holds no room on the disk, and has another id at each start.

**Tests.** `a_new_store_has_no_state_for_another_version_to_refuse_until_it_is_written_to` in `crates/coscatter/src/store/tests/outsiders.rs`. Seen to fail without this fix.

**The chaos test** then failed with seed 12000001: the emptied file had given up its room, so a rank whose new disk filled at once could not save the log, and never came to fetch its copies.
The empty file now keeps its room by `fallocate`. On a file system without that it keeps its header, and this bug remains there.
