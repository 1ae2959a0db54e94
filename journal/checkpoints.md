# A checkpoint is a round that streams to two disks

**Decision.** Each rank's items are one ordinary stored block, on its disk and its partner's. They go from the caller's memory in records of up to 128 KiB, under a window that both disks
advance. The log decides the round as it does a gather, and keeps one small record: the tag, the sizes and the pinned scatters. Which rank gave which items is in every block's label.

| question | option | for and against | verdict |
|---|---|---|---|
| how the bytes move | a scatter of the state | 256 MB took 2 GB of memory, in a trial at 152685a9 | no |
| | the data path's credit and outbox | they balance many peers, and here each rank has one | not built |
| | a window to the partner, advanced by the disks | 1.01 of the link's time; 18 MB more resident | **built** |
| its outcome | a kind of its own | it would change once the next replaced it, and each rule of recovery would need a case | no |
| | a gather's, and a slot for the record | recovery and its model stay as they are; `status` calls it a gather | **built** |
| the ranks' counts | in the commit state | 8 kB at 2,048 ranks, in every later outcome and save | no |
| | each block knows its own | a search over holders for each range, which a lost block breaks | no |
| | all in every label | 8 kB a block; any one block serves any number of ranks; `last_checkpoint` may read a disk | **built** |
| pinned rounds | a larger `keep` | all in memory, and 64 at most | no |
| | like the rounds beyond a lowered `keep` | on disk, and loaded by `open` | **built** |

The disk never said when it had written a record, so a slow one would have let the whole state pile up before it. `DiskRequest::Flush` now does, and also reports a full disk early.

## Figures

From a busy machine, with `examples/checkpoint_speed.rs` under `bench/throttled`. Each is the range of four runs, over what the bytes need on the link. All ranks restore another host's items at once.
The last column, and the last two rows, are of the optimised debug build.

| hosts x ranks, Mbit/s, MB a rank | checkpoint | restore at first | restore now |
|---|--:|--:|--:|
| 4x2, 500, 60 | 1.01 | 1.25 to 1.57 | 1.01 to 1.05 |
| 4x8, 500, 16 | 1.01 | 1.12 to 1.36 | 1.16 to 1.26 |
| 4x2, 100, 10 | 1.01 to 1.02 | 1.34 to 1.40 | 1.33 to 1.41 |
| 3x1, 5,000, 600 | 1.11 to 1.17 | 1.08 to 1.13 | |
| 4x2, 500, 60, on ext4 | 1.02 to 1.03 | | 1.01 to 1.03 |
| 4x2, 500, 60, a budget of 9 MiB | 1.05 to 1.07 | | 1.12 to 1.16 |

At first a restore preferred whichever holder was not late with its acknowledgements. On a full link all are, now and then, so load moved to links that were full already.
The third row's loss is not explained. It grows with the size, and stays with a hedge of 9 s in place of 1 s. A guess: requests wait behind the records that their sender serves.

Saving 144 MB a rank, and restoring three times that, raised the peak resident size by 18 MB under a budget of 4 GiB, and by 1.2 MB under one of 9 MiB.
In `cargo xtask demo` a checkpoint of 14 MB took 24 ms, and a step 130 ms.
