# Each start has a state file of its own

**Decision.** Where another machine may share a store, a start first creates the next `state-N` with `O_EXCL`, and then copies the highest intact file below it.
A save counts only if a listing after its sync shows no higher number. Nothing is renamed over. The lock is on the highest file, and safety does not rest on it.

| option | result |
|---|---|
| Rename a new `state` over the old, and read the old again through its descriptor ([before](bug-shared-store-without-locks.md)) | Loses a save if the successor ends just after its rename. Leaves no `state` under libfuse in 2 of 96 races. Never ends with `hard_remove`. |
| The same, with a second name for the old file, shared or one for each start | Both lose a save in a model of all interleavings. A second link also looks like a copy by `cp -al`. |
| Numbered files, and a `stat` of number N + 1 after a save | Not built. NFS caches that a name is missing. A start that finds no room and removes its file would leave a gap, which hides the next. |
| **Numbered files, and a listing after a save** | Safe in 1.7 million states of the model, and on FUSE. |
| Numbered files on local disks too | Not built. Every start would need 128 KiB, and a job must resume on a full disk. |

## The problem

NFS with `nolock`, Lustre with `localflock` and FUSE lock for each machine apart. A job that only hangs, and is started again elsewhere, then has two writers on each store.
Each fix of the takeover by rename had left a new known issue. All came from one thing: for a moment, the file that the old process may still write had no name.

## How it works

The number is a fencing token. The successor creates and then reads, and the old process writes and then lists, so one of the two sees the other.
Lower files go after the successor's first save, before that is answered. So their presence shows a start that the state does not name yet, and damage to the newest file never brings back an older state.

`N` has 16 digits, so that a user's backup `state-2` is neither read nor removed. A local store stays in `state` until a reboot, or until that file gets a second name, a wider mode or a stranger's lock.
Each of those had its own way to replace the file, and all now take the next number. `coscatter-takeover` and its handshake of marks are gone.

**A process of format 5** knows no numbers. It stops only if `state` is another inode than its own, and makes a missing one anew. So the first takeover renames `state` to `state-before-N`, which starts read,
and creates an empty `state` with `O_EXCL`. If the old process was quicker, the start stops. By then `state-N` has a header, for which every earlier release refuses the store.
A folder named `state` could never be moved aside again, and so would close the limit below. It was left, since `cp rank-0/* ...` and old releases' errors would stumble over it.

**A stranger's lock** is one without the mark that only a writer can take. It was honoured unless the file was readable and intact, since ousting a rank by mistake could lose a save. It no longer can.
It is still honoured on a state of format 4 or older, whose ranks took no marks.
A rank takes its mark just after its lock. Under load, one of four starts at once fell into that gap, and superseded the winner. So the mark must now be missing for a whole second.

## What the checks found

- **The model** (`store/tests/model.rs`) runs every order of the steps of three or four processes, with a kill or a full disk anywhere: 65,735, 664,954 and 1,010,639 states. Each of seven planted flaws loses a save.
  It found a flaw in the first draft: a process in `state` that removed lower files could remove its own, just after a successor had moved it aside. The model copies the steps, and does not run the code.
- **The code** is stopped at each of its steps in `store/tests/takeovers.rs`, while the old process saves, a third start takes over, or it is killed.
- **Three FUSE mounts of one folder** (`store/tests/fuse.rs`, with bindfs) broke the first draft in 7 of 7 runs, within a second: a start found no state at all. I had taken it that opening a file anew and
  dropping its pages shows another machine's writes. But FUSE keeps a file's *length* for a second, and a file that was first seen empty read as empty. A `statx` with `AT_STATX_FORCE_SYNC` before each read mends that.
  In the same change, a process whose file is missing from the listing stopped trusting a cached `stat` of it. It then passed 160 runs of 160.
- **The real releases**, by hand: a job of 152685a9 on one FUSE mount was stopped with `SIGSTOP`, and resumed by this version on another, under another boot id. When it woke, it ended, and had changed no byte.
  152685a9 and c5f75ab then both refused the store untouched.

It was not tried on NFS or Lustre: the kernel at hand had no client for either.

## Cost

A save on a local disk lists nothing while the folder's time of change stays the same. As in git's index, a time counts only once it is 50 ms old, since two changes in one tick get the same.
By `strace`, a save makes as many calls as before: three `stat`s of `state` by name became three of the open folder. A job of 2,000 small steps, with about 16,000 saves, listed its folder 94 times, against 12. It was not timed.

On a network, each look opens the folder anew, which is a round trip: one for each batch of requests, and two more for a save. A takeover writes 256 KiB and syncs five times. Neither was timed.

## File systems that lack a call

`flock` failing with `ENOSYS` or `ENOLCK` gave a bare "Function not implemented". The error now names locks and the mount options. Going on without a lock was not chosen: a restart on one machine takes the lock as proof that the last process has ended.
`EINVAL` from a folder's `fsync` means that the file system has no such call, and is now passed over, as PostgreSQL does. Any other error still fails. `store/tests/file_systems.rs` injects both with seccomp.

## What stays

- Stale listings, full disks and processes of earlier releases [were fenced later](bug-unfenced-writers.md), which also says what is left of them.
- On a network, a lock without a mark on a private file may be a rank's on another machine, and is honoured.
