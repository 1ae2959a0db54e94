# Rounds went on committing into a store that had been moved away

**Found by** a tester of the fixes to the store.

**How it showed.** A purge moved a running job's store into a trash folder. Rounds went on committing as stored, and a restart began from nothing. The files were whole, in the trash.

**Cause.** A rank reaches its files through a descriptor of its folder. It notices a file that is deleted or replaced, but not that the path no longer leads to the folder.

**Fix.** **None yet, and none was tried.** The rank's check of its files could compare the folder with what its absolute path names, and fail rounds as *disk* while they differ.

**Cost.** None.

**Tests.** `known_issue_rounds_commit_into_a_store_that_has_been_moved_away`, in `end_to_end/repairs.rs`, is expected to fail.
