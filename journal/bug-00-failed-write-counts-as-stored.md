# Bug 00: a block whose write had failed counted as stored after a restart

**Found by** the review that opened this round.

**How it showed.** A rank was killed while its disk stalled, and the writes then ended in EIO. The next start joined. After a power loss and one lost disk, a committed round read as *lost*. The job's name was lost in the same way, and another job took the store.

**Cause.** A failed write-back leaves its pages clean, and the error goes to nobody who still lives. The start took "reads back whole, and a sync succeeds" for "is on the disk".

**Fix.** A block's file gets a mark after its sync has succeeded. Before a process confirms its first save, and so before it can join, it writes every block without that mark again: into a new file that takes the old one's name, or in place if there is no room for that.
The job's name and the state are written at every start, whatever they read as. The names of the rank's folder and of its parent are synced at every start too.
Writing all blocks again at each start was the other way. It would put good data at risk on a failing disk, and take a pass over the store.

**Cost.** One write of 12 bytes for each block, which is not synced, and a few syncs at a start; not measured. Blocks whose marks a power loss took are written once more, which fails the join on a btrfs that has no room at all. Earlier readers ignore the mark, so the format's version did not change for it.

**Tests.** `only_a_block_whose_sync_nobody_saw_succeed_is_written_again_before_a_save_is_confirmed` and `the_name_and_the_state_are_written_at_every_start_though_they_read_back_whole` in `crates/coscatter/src/store/tests/outsiders.rs`. They stage what such a process leaves, and not the failing disk. Seen to fail without the fix.
