# Bug 22: another user read and destroyed the owner's files through a link in the store

**Found by** the review that opened this round.

**How it showed.** A stranger made `rank-0` first, with `state` as a link to a private file. The rank copied that file to where all could read it, and overwrote it. Any user could also `flock` a store's `state`, and keep its rank from starting.

**Cause.** Links were followed, owners were checked only for temporary stores, and modes came from the umask.

**Fix.** The path is followed one name at a time, from open folders (`store/path.rs`). It is refused at another user's folder where all may write, at another user's link where all or a group may, and if the rank's folder is another user's. In the store only plain files of this user or root are opened, and no link is followed.
Folders are made 0700 and files 0600, and a rank's folder that is more open is made private. [SECURITY.md](../SECURITY.md) says what remains.

**Cost.** A store is refused below a colleague's folder that lies directly in one like `/tmp`, to root if a user owns it, and where the file system shows another owner for the user's own files, as NFS does for a squashed root. Other users can no longer read a store, also not for a backup.

**Tests.** `a_store_that_another_user_has_prepared_is_refused_and_the_owners_files_stay_private_and_whole` and `another_user_can_neither_read_nor_lock_nor_move_a_store` in `crates/coscatter-cli/tests/shared_folders.rs`, as two ordinary users; `no_link_in_a_store_is_followed` in `crates/coscatter/src/store/tests/outsiders.rs`. Seen to fail without the fix.

**Found by a tester of this fix.** In a user namespace root looks like a stranger, so a store below root's folders was refused. Folders of an unmapped owner are now passed on the way; their links, and a rank's folder of theirs, are still refused. The test is `in_a_user_namespace_the_folders_of_root_are_no_strangers`, which fails without the fix.
