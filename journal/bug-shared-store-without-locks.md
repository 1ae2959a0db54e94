# On a shared file system that locks for each machine apart, old ranks woke and overwrote the job

**Found by** a tester of the operator's tools. The guarantees had called it a limit that no fix could lift.

**How it showed.** A job hung, and was started on other machines with the same folders, as on NFS with `nolock` or Lustre with `localflock`. It failed round 4, and committed two more.
The old ranks woke, and committed rounds 4 to 9 into the same files. The next start stopped as *forked*.

**Cause.** Only the lock fenced a process that had the very same folder, and both processes wrote `state` in place.

**Fix.** Both sides share the files, and no old rank can log anything without a save. So a process whose predecessor ran under another kernel gives `state` a new file before its first write.
The old one already looks for its own file before each batch of writes and after each save, and so stops. It now goes by the inode that it locked, since FUSE can answer `fstat` by the path.
The new one reads the old file again before and after the rename. If that has a later save, it keeps that save and stops, as it would have at a lock.

The same tester showed that this failed on a disk too full for the new file. So each save now first reads the count of saves in the file, and stops if that is not its own.
That is not atomic: see [below](#a-full-disk).

**Cost.** One `open` and a small read before each save. One more file of 128 KiB and three syncs at a start after a reboot or on another machine. Not timed.

**Tests.** `a_writer_on_another_machine_saves_nothing_once_its_successor_has` and `a_successor_writes_nothing_if_the_writer_on_another_machine_has_saved_meanwhile`, in `store/writer.rs`. Both fail without the fix,
as `a_writer_on_another_machine_saves_nothing_though_its_successor_could_make_no_new_file` does without the read.
The tester's script, with two FUSE mounts of one folder, passes. It was not tried on NFS or Lustre.

## Three more ways, found by a tester of that fix

| | now | test in `store/writer.rs` |
|---|---|---|
| A busy old rank finished its batch of requests, and erased a file that its successor had reused. A committed round was lost, in 6 of 141 hangs. | A process reuses no file that it found at its start. So the first rounds after a restart make new files. | `a_writer_that_wakes_in_the_midst_of_its_requests_...` |
| A first launch that had hung in its join overwrote the second. | A blank `state` is read again before it is filled. | `a_first_start_that_wakes_...` |
| Containers of one machine, each with its own mount, were not fenced. | Every predecessor is, unless it is seen to be gone. | `a_writer_in_another_container_...` |

Each of these tests fails without its fix, and the tester's scripts pass.

## A start that hangs in its first writes, found by a tester of those

It has saved nothing, so its successor did not know of it, and was overwritten when it woke. The job then stopped as *log lost*. Now every start gives `state` a new file, unless it has made that itself or its file system is of a local kind.
One that hung just before it made its new file renamed that over a later start's. It now looks once more before the rename: `a_start_that_hung_as_it_took_over_...`, which fails without that.
The first needs a network file system, so it has only the tester's script, on FUSE.

## A damaged state, found by reading

A successor that found `state` damaged mended it in place, so as not to lose the damaged bytes, and so fenced nobody. The old process woke, was told that its save was durable, and had overwritten the successor's.
Now the bytes are set aside first, and the file is then taken over like any other. That needs another 128 KiB for a moment.
`a_writer_on_another_machine_is_fenced_though_its_successor_found_the_state_damaged` failed without it. It was not tried with a whole job.

## A full disk

A successor with no room for a new `state` went on in the old one. A process that had hung between its look and its write then overwrote that.

**Fix.** Unless its file system is of a local kind, such a successor now saves nothing. It warns, and tries again twice a second, so its join goes on once there is room. `COSCATTER_FENCED=yes` lets it do without.
A spare file was not chosen: the old one can't be the next spare, since the hung process still has it, so a second restart would need this rule all the same.

**A tester of this fix found** that it kept a job from resuming at its quota even on the same machines. Now a successor needs no room if it sees that the last writer is gone.
A start in between that has saved nothing would go unseen, so its new `state` is a byte longer until its first save: `a_successor_on_the_last_writers_machine_needs_no_room_unless_...`.

**A tester of the operator's tools found** that a store without a history, as a join that timed out leaves, failed the next join at once, even with `COSCATTER_FENCED=yes`: it fenced as it was opened.
If that fails, it now tries again at its first write, like any other. `a_store_without_a_history_also_waits_for_room_...` failed without that. Such a store names no writer, so it waits on the same machine too.

**Cost.** A job on a network or FUSE file system with under 128 KiB free does not resume by itself on other machines, or after a reboot. The warning names the setting. No rank can tell its dead processes from hung ones there.
`known_issue_a_successor_on_another_machine_does_not_resume_...` is expected to fail. A spare file could spare the first such restart the wait, and was not tried.

**Tests.** In `store/writer.rs`, `with_no_lock_and_no_room_a_successor_saves_nothing_...` replaces the expected failure, which took the successor's save for granted. `a_successor_that_is_vouched_for_needs_no_room` guards the way out.

## Two races in the takeover, found by a tester of the operator's tools

**The second look read the page cache.** The old process saved between its successor's first look and its rename. The successor saw nothing of that, and committed those rounds again with other values.
It also took a failed read for no later save. Now each look drops the cache first. After a failed read it saves nothing and tries again, unless the last writer is seen to be gone or `COSCATTER_FENCED=yes`.

**Two starts at once shared the name of their new file.** One renamed the other's, and saved a whole run into its own, which was deleted. The job then stopped as *log lost*.
Now the name has a random stamp. A process makes its file, then removes all others, then looks whether `state` is still its own, and renames. So at most one of two gets through.
The tester's script then still left an empty `state` in 2 of 96 tries. libfuse moves an open target aside before it renames, and leaves it there if the rename fails. `reclaim` then makes an empty file, and cannot lock it.
A second try of the rename did not help (4 of 763 tries, against 1 of 389 without), and was undone. This is open. `known_issue_a_rename_that_fails_after_fuse_has_moved_the_state_aside_leaves_none` plays libfuse's part, and is expected to fail.

**Cost.** A listing of the folder for each replaced file, and up to 256 KiB read from the disk at a takeover. Not timed. Where a file that has been renamed over can never be read, a restart on another machine needs `COSCATTER_FENCED=yes`.
A tester of the fix found that one on the same machine does too, after a start that saved nothing. The fix stays, since the old bug lost commits. `known_issue_a_successor_never_saves_...` shows it.

**Tests.** In `store/tests/takeovers.rs`, `a_successor_that_cannot_read_the_old_state_again_...` and `of_two_starts_at_once_...` fail without the fixes.
The cache needs two mounts, so it has only the tester's scripts, on FUSE. None of this was tried on NFS or Lustre.

### What stays open

The new `state` lacks a save that the old process made between the first look and the rename, until the successor has copied it. If the successor ends before that, or can't write the copy,
or a third start takes over first, that save is lost. `known_issue_a_successor_that_ends_just_after_its_rename_...` is expected to fail.
A second name for the old file, which every start would read, might close this. It changes the store's format, and was not tried.
