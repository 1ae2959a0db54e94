# Rounds went on committing into a store that had been moved away

**Found by** a tester of the fixes to the store.

**How it showed.** A purge moved a running job's store into a trash folder. Rounds went on committing as stored, and a restart began from nothing. The files were whole, in the trash.

**Cause.** A rank reaches its files through a descriptor of its folder. It notices a file that is deleted or replaced, but not that the path no longer leads to the folder.

**Fix.** Before each batch of writes, and once a second, the store's thread compares its open folder with what the absolute path names. While they differ, no seal and no save succeeds, so rounds
fail as *disk*. That covers a renamed folder above the store, a link that was pointed elsewhere, and an unmount. The engine, which makes small writes to a store in memory itself, must not follow a path that
may cross a disk. It asks the kernel for the folder's name, and leaves the write to the thread if that has changed. There a changed link is noticed only within a second.

**Cost.** Two `stat` calls for each batch. A job whose folder is renamed under it used to go on, and now fails its rounds until the name is back.

**Tests.** `no_round_commits_into_a_store_that_has_been_moved_away_and_the_job_goes_on_once_it_is_back` and `no_round_commits_after_a_folder_above_the_store_is_renamed_or_swapped`, in `end_to_end/outsiders.rs`.
Both were seen to fail without the fix. They replace the expected failure.

**A tester of this fix found** that with `--store ../results`, removing the working directory counted as a move. The path is now resolved up to its last `..` at the start.
Test: `a_store_does_not_count_as_moved_when_a_folder_that_its_path_only_leaves_is_removed`, seen to fail without that.
That hid a change of the link in `link/../results`, as a later tester saw. Now only a plain folder is dropped with the `..` behind it: `a_link_that_the_path_leaves_again_is_followed_anew`, which fails without that.
