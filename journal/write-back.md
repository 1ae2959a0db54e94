# Blocks are written back as they grow, into files that are used again

**Decision.** The store gathers records into one `writev` of about 512 KiB, and starts write-back for it at once with
`sync_file_range`. The seal's `fdatasync` is still what makes a block durable; it has only the tail left to wait for. Seals that
wait together are a group commit. The file of an expired block is overwritten by a later one. A store on a tmpfs has its small
requests carried out by the engine itself.

**The problem.** The kernel starts to write dirty pages after seconds. So the disk stood idle during the exchange, and the link
during the sync. And with stores in memory, the store's thread made, filled and freed two files in every round.

All figures are from a machine of 32 cores with a load of 50 to 110, so the ratios of runs that took turns are all to trust.

## A disk of twice the link's rate

`coscatter bench storm --writes 2e6 --cells 8e6 --steps 3`, on 4 hosts of 2 ranks of `bench/testbed` at 250 Mbit/s. Each host had
an ext4 of its own on a loop device, held to 62.5 MB/s by `blkio.throttle.write_bps_device`. That control group throttles only what
our processes submit, which here is all of it, and lets a burst through. Two runs of each, in turn; the first met more load.

| | median step, in memory | on the disk | of which the mean rank waited for its seals |
|---|--:|--:|--:|
| one sync at the end | 1.10, 0.91 s | 1.38, 1.09 s | 162, 107 ms |
| **write-back as it grows** | 1.21, 0.95 s | 0.98, 0.93 s | 2.5, 2.0 ms |

Not built: `O_DIRECT` needs aligned copies, fails on some file systems, and makes the thread wait for each write. A `fdatasync` every
few MB also waits, and commits the file system's journal each time. `sync_file_range` with only `WRITE` consumes no error, so the seal still hears of it.

**Group commit.** All waiting blocks are given to the disk before the first is synced. With 16 new files of 20 kB on ext4 (a throwaway
script, median of 30), that took 3.5 ms against 7.6. It is the case of a rank that catches up.

## Stores in memory

`perf record` of `bench/run 8x2 0 calm 1e6 1.6e7 25`. The first five of its 26 rounds have no file to use again.

| | the store's thread, for a rank and round | all processor time, for a write |
|---|--:|--:|
| a new file for each block, a `write` and a wake-up for each record | 9.6 ms | 50 ns |
| **old files, a `writev` and a wake-up for each 512 KiB** | 4.6 ms | 47 to 48 ns |
| the same, all written by the engine | none | 48 ns |

The guess was that the engine would copy a record more cheaply, while it is in the cache. That did not show, and it lengthens turns.
The step's time hardly moved in any of the three, with 16 ranks on 32 cores: most of what a stored round adds is the encoding and sending of the copy.

**Small rounds** wake the thread for the seal, and on voters again for the log. A tmpfs cannot hang, so while every file is under 256 KiB the engine makes
those calls itself. It does not under a limit on file sizes, whose signal a caller's thread has not blocked. In `8x2 0 storm 1e3 5e4`:

| processor time for a write, over that of a bare round beside it | |
|---|--:|
| before | 1.23, 1.36, 1.17, 1.17 |
| the new store, through its thread | 1.36 |
| **through the engine** | 1.05, 1.04, 1.08 |

## The room that it takes

At most four files wait to be used again. A large one is kept only if a later round's block is nearly as large, which is so when a
round expires and not when it fails. So a round that filled the disk gives its room back at once, and a steady job holds what it
held at its peak before. A file over a quarter longer than its new block is cut. A store that stops removes them all.
