# Another user could pass for a rank's own, or keep the lock of its store

**Found by** a tester of the fixes of bugs 21 to 23, by reading.

**How it showed.** Only in the tests below.

**Cause.** A user namespace shows all users that it does not map as 65534, so a rank that ran under that number took their sockets and files for its own.
And `flock` needs only an open file, so whoever had opened a readable `state` could lock it at any later restart.

**Fix.** Such a rank has no local socket, and is a host of its own. Of its store's folder and files it asks the kernel whether it may set `O_NOATIME`, which only
the true owner may. A link can't be asked, so it follows none where others may write. A `state` whose mode lets others in is replaced by a new file at the next save or patrol.
If that fails or does not help, as on a full disk or one without modes, the process goes on with the old file.

**Cost.** Those ranks talk by TCP. One more `fstat` for each save, and one more write of `state` after a copy without modes. Not measured.

**Tests.** `a_rank_that_cannot_tell_its_user_from_others_has_no_local_socket` in `net/tests/confined.rs`. In `store/tests/outsiders.rs`:
`a_user_who_looks_like_all_others_takes_none_of_their_folders_links_or_files_for_its_own`, `whoever_opened_a_state_that_others_could_read_cannot_lock_the_store_after_its_next_save`. All three fail without the fix.

## A stranger who took the lock first

**How it showed.** Whoever locked a readable `state` before any rank had replaced it kept that rank from starting.

**Fix.** Beside its `flock`, a rank takes a write lock of `fcntl`'s, which a reader cannot (`store/lock.rs`). If after 5 s the state is still locked, has no such *mark*, and has a mode that lets others in,
the rank puts a private copy in its place. It does not on a file system that shows no marks or has no modes. `/proc/locks` was not chosen: it shows neither a holder on another machine nor one whose locking process has exited.

A private `state` is never taken so, even if a stranger opened it earlier: see [below](#what-is-still-open).

A tester of this fix had it take the stores of a running job of c5f75ab, whose states are always readable. Now only an intact state of this format is taken.
And a stranger's zombie passed for a dying predecessor for 300 s, so the rank now tries each second. Tests: `the_lock_on_a_readable_state_of_another_format_holds` and `a_stranger_that_looks_like_a_dying_process_does_not_keep_a_rank_from_starting`.

**Cost.** Two more system calls at a start, and one more name in a store, `coscatter-takeover`, for a moment. No network file system was tried.

**Tests.** In `store/tests/outsiders.rs`: `whoever_locks_a_state_that_others_could_read_does_not_keep_its_rank_from_starting`, whose first case was the expected failure, and `a_ranks_own_lock_holds_though_others_can_read_its_state`.

## What is still open

A stranger's lock holds in two cases. Both only keep a rank from starting, and a mistake the other way gives one store to two ranks. Three tests in `store/tests/outsiders.rs`, `known_issue_a_strangers_lock_holds_...`, are expected to fail.

- **A readable state that is empty or damaged.** Taking all but those of another format was tried, and let the rank start. It was dropped: a rank of c5f75ab that is starting on such a file looks the same.
- **A state that was made private by hand.** Nothing shows that it was ever readable, so every private state without a mark would have to be taken. That would also take one from the user's own `flock`, from a build of this format
  that has no marks, and from a rank on another machine if the file system shares `flock` but not `fcntl`'s locks. Not tried: to take it on local file systems only.
