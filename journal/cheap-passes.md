# Few and cheap passes, and a sort by bitmap ranks

**Decision.** A pass works on 32-bit lanes, hashes the caller's own bytes, and widens only what it keeps. It fills four fifths of the pool on any link, so
full-size Tidewater takes 4 passes where it took 8. A host sorts a sparse bucket by bitmap ranks. On a fast link all that follows the first pass streams, if that saves a reading.
An entry stays 10 bytes, and a partition one tile.

**The aim, 1.5 times the trial program of the design notes, is missed:** the calmest pair of runs gave 2.3, before the last row below.
All figures here are from a busy AMD EPYC of family 26 with AVX2, on which equal runs took 26 to 34 ns within minutes. So compare only within a row, whose runs were made side by side.

| change, in `report_cost_of_a_write` | before; after, in user ns a write | |
|---|---|---|
| 32-bit lanes, hashing raw bytes, widening what is kept; still 8 passes | 64.9; 40.8, but the trial took 17.8; 11.4 meanwhile. The source over the unchanged aggregator: 2.64; 2.50 | kept, though **little gain is shown**: memory was the limit |
| 4 passes, the sorter and non-temporal fetches, with the [limbs](exact-sums.md) and laps of the same day | 39.1; 26.2, beside the trial's 11.6; 11.3. The aggregator: 12.2; 7.9 | kept; not timed one by one |
| non-temporal fetches and batches of 128, in one pass alone | 3.9; 2.7 in one sweep, and 3.4 to 3.7; 3.1 to 3.5 in another | kept |
| fetching each entry's buffer line ahead, in one pass alone | 2.7; 2.7. With 992 partitions 3.4; 3.7 | no |
| that, and the chains and lines of buffers about to fill | 30.3, 31.2, 30.4; 31.8, 30.0, 30.2 | no |
| no write-combining: straight into the pages, fetching the next line (dc1278b5) | 40.0; 38.8 under a profiler. One pass alone: 3.1; 3.1, and 2.9; 4.5 with ordinary fetches | no |
| a 32-bit hash for the sample | 1.1% of a profile; 0.3% | no: other samples failed two tests of the plan |
| **resuming a stalled pass in two or three long steps** | 32.0, 33.6; 25.7, 27.7. The source after its first pass: 19.1, 18.2; 13.0, 14.7 | kept with a shorter last step (see below), which this report has not timed |

Every run sent 1,607 or 1,608 MB.

```sh
COSCATTER_SIMD=avx2 cargo test --release --package coscatter-data --lib report_cost_of_a_write -- --ignored --nocapture
```

## Where the time goes

Shares of a profile before the last row, scaled to its 26.2 ns. The rooflines are the design notes', from measured rates of memory.

| stage | ours | the trial | roofline |
|---|--:|--:|--:|
| read, hash, sample, locate, filter | 5.5 | with the next | 4 x 0.96 |
| partition, and keep the pages' accounts | 8.5 | 5.3 | 0.5 |
| hot tiles, sort, merge | 7 | 4.2 | 2.5 |
| encode, decode, add | 5 | 1.8, for 5% more bytes | 1.8 |

**Partitioning is the gap.** A window of 4 sweeps has 8,192 tiles, whose buffers take 2.6 MB. The trial has 2,048 partitions of 12-byte entries, in 0.4 MB.
A third of our loop waits for the lines of a full buffer, a quarter for stores to buffers, and a sixth after the branch that finds one full.

We kept tiles because a small C loop partitioned 8,192 ways as fast as 256, at 1.8 to 1.9 ns, and because slots of 32 bits would add a fifth to what a fast link carries.
**That loop misled us.** It had the third-level cache to itself and never stopped. In the library, eight ranks take turns and each pass stops for pages.
Next to try: a partition for a block's whole window, with the tile's number in a byte beside the page, so that the wire stays as it is; and buffers of one cache line.

## How full a pass is

[On 64 machines](full-links.md), passes of 60% of the pool took 1.15 floors and those of 80% 1.22, in one step each, where equal jobs moved by 0.1. Six passes cost two readings more than four.
We raced the two sizes on throttled links, bare, with 9e6 writes a rank and 64 MiB. The older build also lacked the first two rows above.

| hosts, link | three fifths, and a short first pass | four fifths |
|---|--:|--:|
| 4x4, 400 Mbit/s | 2.56 s, worst 2.59 | 2.51, worst 2.63 |
| 4x2, 300 Mbit/s | 1.78, worst 1.78 | 1.79, worst 1.82 |

A stalled pass that waited for *all* the pages it still needed left the link idle: 2.63 s against the older build's 2.52 on 4x4. So it waits for half of them. One race each, of four steps:

| hosts, link | 152685a9 | no waiting | waiting for half, and the other changes of that half hour |
|---|--:|--:|--:|
| 4x4, 400 Mbit/s: median s, worst; CPU ns a write | 2.99, 3.44; 98 | 2.67, 2.75; 47 | 2.65, 2.83; 43 |
| 4x2, 300 Mbit/s | 1.82, 1.83; 137 | 1.79, 1.81; 64 | 1.76, 1.79; 55 |

**Real hosts and the scale model have not been tried**, and may show the old dips again.

## Fast links

`bench/run 4x2 0 W 5e6 8e6 3`, bare, median ms of one race on eight of the busy cores. It has all the changes of that day, not only these. No cell was wrong.

| workload | 152685a9 | now | mpi-direct | times as fast |
|---|--:|--:|--:|--:|
| calm | 160 | 138 | 138 | 1.0 |
| storm | 142 | 111 | 169 | 1.5 |
| zipf | 167 | 122 | 289 | 2.4 |
| unequal | 673 | 257 | 284 | 1.1 |
| calm with 4e7 writes | 1,813 | 746 | 927 | 1.2 |

An earlier race gave 0.7, 1.2, 1.7 and 1.0 for the first four. **The aim of 2.5, which is set for 8x4 on a quiet machine, is not in sight here.**
In a profile of calm, polling while idle took 17% of the engine's samples, the pass 19 (the sample alone 4), adding 7, copies and CRCs 6, and the kernel 40, much of it for the first step's fresh pages.
Nobody sends until the slowest rank has ended its first pass and the plan has come, which probably explains the idleness. So the next gain is a plan from the first lot.

## The sorter

`combine/sorter.rs` marks slots in a bitmap of 8 KiB, and puts each entry at its slot's rank. The trial mends repeats with TwoSum, which leaves a remainder for each repeat of a hot cell and knows only sums.
We number the repeated slots densely, by a second bitmap, and merge them in the front of an ordinary table. So every operation works, and the runs have the same entries as before.
Tables of just the needed size made a steady job make new ones, which a test caught. A bucket with over a quarter as many entries as slots goes straight to a table; that threshold is calculated.

## Not built

| | why |
|---|---|
| Hot partitions that leave the pool as they fill | Four passes fit without. It would save one reading of 1.4 ns, and combining a tile twice costs about as much (calculated). |
| One reading of a long input on a fast link | It takes two. The plan needs every write's exponent to bound a merger's memory, and nothing may leave before it. Input that can be read only once needs a plan from its first lot, and mergers that bound themselves. The lots themselves need no second reading. |
| Deleting the refiner and the stripes | Vast arrays still need the one, and the ranks of a host the other. |

Non-temporal fetches were not timed on Intel's cores, where they fill only the first-level cache.
