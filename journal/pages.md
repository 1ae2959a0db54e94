# Staging in pages, and the cores of a slow host

*This design is gone, and 841e17a is the last commit with it. [partitioning](partitioning.md) has what replaced it.*

## The problem

At [full size](full-size.md) the links stood idle for the first 2 to 3 s, and halved during each pass. A pass got all its memory at its start, from
exact counts. So it could begin only when four fifths of the last had left, and then had to be read in a burst. All hosts waited for the slowest one's bursts.

## A stand-in for 256 hosts

Twelve machines of the intended kind (2 cores, 8 ranks, 500 Mbit/s) ran `coscatter bench storm --writes 4e7 --cells 1.5e9 --warmup 0`, bare. Their blocks are 16 times
too large, so the build was patched to choose lots as for a block of 976,563 cells. Then lots, parcels and a host's combining are about as at full size. Later builds also skipped
writing the block, whose page faults cost 3 to 7 core-seconds that a real host does not pay. The stand-in takes six passes where the real job takes five, and its links never rest.
The busiest link carried 1,455 MB, which takes **23.3 s**. That is the figure to compare with: the floor counts a copy that these runs did not make.

Three sets of machines differed more than any two versions did. On the slow set everything took 1.8 times the CPU time, so only a row compares.

| seconds of a step | 3d72a56, before | e7452ae: pages | fea02c3: all below |
|---|---|---|---|
| a fast set, steps 0 and 1 | 30.3, 29.4 | 29.0, 27.6 (under `perf`) | |
| a slow set, step 0 | 38.6, 39.8 | 39.8, 39.5 (with 8790343 and `perf`, and credit returned as on 256 hosts) | 32.8 |

In the second row only the first column wrote the block, which is worth about 2 s. So smooth passes alone helped only where cores were to spare. The slow set's were full.

## What we built

- **Pages** (`exchange/pages.rs`). A room is a chain of pages, so a pass grows exactly as the one before drains. Reading keeps step with the link
  with no rule for it, and a pass may fill seven eighths of the memory. On the fast set the link then held 430 to 500 Mbit/s from the fifth second to the end.
- **No count** (`census.rs`). Pages need only estimates, so one chunk in up to 64 is counted. A sample cannot show that a lot is empty, so all lots are then announced. If that
  would cost more than counting, as for local input on many hosts, all writes are counted. So they are if a pass overflows, and that pass begins again.
- **A short first pass** (`allotment.rs`): as short as it can be without adding another, and at least a quarter of the memory.
- **Bundles for one speaker** (`feed.rs`). Each speaker then has one open bundle, which bounds the sorting buffers. A bundled entry has 11 bytes, from 12.
- A speaker always fetches its own rank's entries. That made the planted bug *no credit* harmless, and its test said so: 27 MB where it expects over 33. Fetching is
  a way of waiting, so the bug now switches it off too. The test is unchanged.
- The buffer in which a lot is combined now comes out of staging's limit. It had been in no share.

**A bug on the way.** The limit depends on the sample, so it moved a little each round, and the memory was allocated afresh. Fresh pages cost these machines about 7 s a GB.
We saw that by reading, not in a profile. A test now holds it.

## Finding small gains on noisy machines

Machines, and runs on one, differ by more than most changes. So the ranks of one job ran four different builds, and `perf record -a` told them apart.
Each build then has the same machine at the same moment. Ns a write, as the mean of four slow machines:

| | putting in rooms | sifting | a speaker's adding | draining | all of the program |
|---|--:|--:|--:|--:|--:|
| 8790343 | 17.2 | 14.6 | 9.3 | 8.0 | 95.7 |
| the input fetched as non-temporal; accumulators 56 entries ahead, from 24 | 17.1 | 12.4 | 6.8 | 7.3 | 89.6 |
| **all places of 128 entries first, then all stores** | 13.0 | 13.8 | 9.0 | 7.9 | 88.6 |
| in a second job: that, 56 entries ahead, and **48 ahead in draining** | 13.4 | 14.2 | 7.7 | 4.0 | 85.2 |
| with bundles of 20K entries, from 12K, and 16 ahead in draining | 12.7 | 16.5 | 7.3 | 5.1 | 89.2 |

A room's next lines had been fetched a whole turn of the rooms ahead. But a sifted pass streams 70 bytes for each entry that it keeps, which we think pushed them out again.
A merger's runs are sorted, and we had trusted the processor to foresee them. Fetching ahead took adding them from 5.7 ns to 2.2 on the fast set (8790343).

These lost. They were changed by hand, and are not in the history.

- **Non-temporal fetches** gain 2 ns on AMD, but took sifting from 2.2 to 3.9 ns a pass on Intel.
- **Gathers in the sieve**: 2.5 ns a pass against 1.0 to 1.8, on Zen 5.
- **Values in one loop and rooms in another**, which needs fewer instructions: 1 to 2 ns worse.
- **Bundles of 40K entries** save 2 ns in the rooms and lose 2.7 in sorting. Quanta of four times the length, and `SCHED_BATCH`, changed nothing.

**A wrong guess** was that sifting waits for memory. On Zen 5 it is as quick from memory as from the cache, and a test by arithmetic alone takes 0.37 ns a pass in place of 1.3.
But moved ranges are each cut into sweeps in their own way, so they need the table.

## Packets

On a slow machine a step took 33 s in programs, 27 s in the kernel, and 9 s were stolen. We had concluded [before](pacing.md#wrong-guesses) that the kernel's share goes by bytes. But with
credit returned 16 times less often, a host sent 94,000 packets in place of 115,000, and its kernel took about 3 s less. A host of the real job has 49,000 lots for 2 cores, twice as many
as in the runs on 128 hosts. Each could cost seven packets: two parcels, our acknowledgement, the credit, and three of TCP's.

- **One parcel a lot** (fbf9228). A parcel may take all the credit that is sure to come back, where it took half.
- **Credit for two lots at a time** (fea02c3). The outbox gave half of its share to the credit, which is now 128 KiB on 256 hosts, and three eighths of it are withheld.
  With that credit forced on the stand-in, steps took 35.3 and 36.0 s, against 37.3 and 35.8 with the old 96 KiB, and sent 3 to 10% fewer packets. Its sweeps are 16 times shorter, so this overstates the waiting.
- **TCP's acknowledgement rides on ours** (adf5b77). A link that has rested acknowledges at once, unless told again to wait. On loopback, with pauses of 0.4 s, an
  exchange took 3.1 packets in place of 4.0. The stand-in's links never rest, so it could not show this.
- Waking a ring's reader once a write (7516f72) was meant to cut 900,000 context switches a step. It did not: most are the tunnel's.

## What is left

- A host like the slow ones is still bound by its cores, and half of that is the kernel and the tunnel.
- The first step of a job pays about 7 core-seconds a host for staging's pages.
- Each pass still sifted the whole input (until [marks](marks.md)), so the time grows with the square of an input far beyond the budget. With bounded memory and no disk, unordered input must be read again.
  Sweeps that interleave by bits of the cell would make each reading a quarter as dear, and change the format of pieces.
- Passes with dense lots do not overlap.
