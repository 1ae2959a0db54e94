# The store: what a small round pays for its disk

**The problem.** A stored round syncs at least twice in a row: its blocks, then the log. For a small
round that is nearly all of its time. In a world of one, a round of one write takes about 80 us bare and
740 us stored. The log must also be saved on a full disk, or a round could not even fail.

All times are medians on a shared, busy machine with ext4 on a virtual disk, so trust the ratios only.

## The ways to sync

`cargo run --release -p coscatter --example sync_costs`: 1 KiB each, 1,000 times, taking turns; two runs.

| | us |
|---|---|
| state: a new file, renamed, and the folder synced | 701, 578 |
| state: two slots, overwritten in place | 128, 102 |
| **state: the same, and repeated in the other slot without a sync** | 138, 102 |
| two blocks: new files, renamed when whole | 1,202, 1,087 |
| two blocks: new files under their final names, a folder sync for each | 1,069, 987 |
| two blocks: the same, with one folder sync | 1,001, 921 |
| **two blocks: old files overwritten** | 262, 220 |

**The state** is two slots of a file that never grows. That is five times faster than the usual rename,
and needs no free space. With plain alternation, one flipped bit in the newer slot would quietly bring
back the state before it. Repeating each save in the other slot prevents that, and costs nothing that
shows, since the next save overwrites those pages anyway. The store's id is in each slot, so an id
can't outlive the state that it vouches for.

**Blocks.** The guess was that sharing the folder's sync would be the main saving. It gave 6%. Making a
file is what costs. The first store (8289f7d) named each file after its block, and so made one for each.
Now files have numbers, the block's id is inside, and up to four files of up to 64 KiB wait to be
overwritten (94f9221). A stamp in every record's checksum keeps the leftovers of an earlier writing
from passing as part of a torn one. [Larger files are now used again too](write-back.md).

`cargo run --release -p coscatter --example hand_off`, three runs each, taking turns:

| a stored round of one write, in a world of one | us |
|---|---|
| a new file for each block (`MAX_SPARES = 0`) | 962, 1,076, 1,173 |
| files used again | 732, 743, 868 |

## What the store believes

- At the start it verifies every block, a record at a time, and syncs all that it keeps. A crashed
  process can leave a whole file in the page cache that is not yet on the disk, and [never will be](bug-00-failed-write-counts-as-stored.md) unless it is written again.
- Writing to a deleted file succeeds. So after each sync it checks that its state file still has a name.
- It [sets aside](repairs-and-formats.md) only what it has read and found wrong. Any other error fails the start and names the file, or has a load tried again.
  At first an I/O error counted as damage too, so that a bad sector would heal by itself. [That lost data](bugs-found.md#io-errors-that-pass).

## Limits

- On a file system that copies on write (btrfs, ZFS), overwriting needs free space. There a full disk
  can refuse a save. [On btrfs the state is therefore marked to stay in place](bug-48-full-btrfs.md).
- The store's own tests kill processes and limit the size of files, so they can't see a missing sync.
  [The chaos test](chaos.md) has real power losses and full file systems.
