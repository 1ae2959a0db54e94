# A repair on a dead disk failed gathers and the close

**Found by** a check of the promises under faults of real disks.

**How it showed.** After one failed read from a dead disk, every gather, allreduce and `close` failed as *disk*, though that rank was no voter. In 0.2.0 they commit.

**Cause.** Since unreadable files are repaired, the rank had not caught up. So it started no round, and failed each that another rank called.

**Fix.** Once a rank has caught up in its epoch, a round that stores nothing passes a repair that a disk refuses. No round passes a recovery, since its commit must show that complete.

**Cost.** Such a rank fails a stored round only when its own caller has called it.

**Test.** `gathers_and_the_close_commit_while_a_running_ranks_disk_refuses_a_repair`.
