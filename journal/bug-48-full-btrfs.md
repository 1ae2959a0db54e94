# Bug 48: a full btrfs stopped the log, and refused the restart

**Found by** the review that opened this round.

**How it showed.** Retries were in doubt, and after a kill `join` failed with ENOSPC.

**Cause.** The state and the job's name are overwritten in place, which needs room where the file system copies on write.

**Fix.** Both get `FS_NOCOW_FL` while they are empty, and a refusal is ignored. That was not enough: btrfs keeps a tiny file among its metadata, so there `job` is also made a page long. ZFS has no such flag, and a snapshot or a copy of the store undoes it; no program can write there without room, and the guarantees say so. Room that was held back would not help: a snapshot or `cp -al` pins that file too, and to overwrite a shared log would change the copy ([bug 56](bug-56-hard-linked-copy.md)).
Such a voter cannot overwrite its log, which is the condition that the promise has always had. ZFS itself was not tried.

**Cost.** Btrfs keeps no checksums of those two files. They have their own.

**Tests.** `a_job_resumes_on_a_btrfs_that_has_no_room_at_all` in `crates/coscatter-cli/tests/btrfs.rs`, which needs root and `mkfs.btrfs`, and does nothing without them. Seen to fail without the fix.
