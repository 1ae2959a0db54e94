# Passes that write straight to their pages

**Decision.** A pass with over 1,024 partitions has no write-combining buffers. It filters by each cell's fraction of its block, in the loop that hashes the input, and locates only what it keeps.
The sorter spreads its fetches. Side by side on a busy machine, `report_cost_of_a_write` went from 28.2 ns to 24.5, for the same 1,607 MB.

**Two aims are still missed.** A write costs about twice the trial program's 12.5 ns, where the aim is 1.5 times. Calm on fast links is far from 2.5 times MPI's speed.

**The problem.** On 256 real hosts a step ends when the slowest host's cores have done their work. A window of full-size Tidewater has 8,192 tiles, so the buffers of eight ranks took 21 MB, and the ranks take turns on two cores.

Four passes of a small C loop with 8,192 ways, and three passes of the library on real hosts. All are ns a write, reading included.

| where an entry goes first | C, quiet family 25 | the same, 32 processes on 8 cores | C, busy family 26 | 64 real hosts | |
|---|--:|--:|--:|--:|---|
| nowhere: reading alone | 3.0 | 6.0 | 2.8 | | |
| a buffer of five lines | 7.6 | 16.2 | 8.6 | 22.0, 20.7 | kept for up to 1,024 tiles |
| a buffer of one line ("Give each of many partitions a buffer of one cache line") | 8.3 | 10.3 | 9.2 | 19.3, 21.1 | taken out |
| that, with full lines written in bursts | | | 9.1 | | no |
| **its page, fetching the next line** | 7.8 | 13.0 | 7.2 | **18.2, 18.2** | **kept** |
| 2,048 buffers of 12-byte entries, as in the trial | 8.5 | 8.5 | 8.3 | | not built: every stage has slots of 16 bits |

The first two columns are single runs, and the third medians of nine. The real hosts ran one job of 8 ranks each, with 2e7 writes a rank into 2e9 cells. A third of the hosts had each design, and they changed at every step.
The figures are the median ranks of the second and third steps. In the first, with its page faults, all took 34 to 37 ns. No Intel processor was tried.

Single lines are best while caches are crowded, but in the library two fifths of their loop waited at the store that writes a line out. We take that for misses of the TLB: these machines have no counters.
[An earlier trial](cheap-passes.md) of writing straight to the pages had shown no gain. Most of this loop's time is still stores that wait for memory. With small pages the C loop took about 2 ns more.

## Each change by itself

From profiles of two builds at once, on a busy machine of family 26 with AVX2. Equal runs took 23 to 33 ns within minutes, so compare only within a row.

| change | its stage, before; after | |
|---|--:|---|
| one loop hashes, locates, filters and packs the values | 6.0; about 5.1 | replaced by the next |
| that loop filters by fractions, and only what is kept is located | 6.2; 4.8, against the same old loops | kept |
| entries go straight to their pages | 4.9; 4.5 | kept |
| a new page fetches the first lines of the next, and an entry a whole line ahead | 4.8; 4.0 | kept |
| the sorter touches all its next pages at once, fetches in both loops, and lists repeats four at a time | 4.0; 3.3 | kept |
| a combined tile is cut by its sorted run | about 0.4; 0.2 | kept |
| the pages' accounts are fetched before they are lent | 0.2; under 0.17 | kept |
| touching the input's next twelve pages at once | 6.0; 6.2 | no |
| finding each remainder's main entry by counting 64 slots, for a binary search | 0.99; 0.98 | no |
| in C: partitioning two entries within each step of the reading loop | 6.0; 6.2 | no |
| in C: also fetching the line of the entry twelve ahead | 6.8; 7.3 | no |
| in C: fetching only that, 24 ahead | 6.8; 9.8 | no |

**We had taken the reading loop to be held by memory.** With the filter in it, it was held by the core: it ran out of registers, and each choice waited for three products in a row.
A cell times the reciprocal of the block, modulo one, needs two products side by side. It falls short by under 2^-15 of a block, so the window is that much wider, and the few strays are dropped after they are located.

## Where a write's time goes

The last profile, of 23.7 ns, beside the trial's 12.5 on the same machine earlier. The rooflines are the design notes', from 0.08 ns for a byte read, 0.05 for one written, and 1.5 for a scattered addition.

| stage | ours, 5 passes | the trial, 3 passes | roofline |
|---|--:|--:|--:|
| scan | 0.7 | none | 0.3 |
| read, hash, filter | 4.4 | with the partition | 0.96 a pass |
| locate, widen, count outliers | 0.7 | with the partition | |
| partition | 3.6 | 6.1 | 0.5; 1.3 if each line is read first |
| sort | 2.7 | 2.8 | 2.5, with the next |
| hot tiles | 1.9 | 1.6 | |
| encode | 2.0 | 0.9, for 5% more bytes | 0.3 |
| decode, add | 2.1 | 1.1 | 1.5 |
| copies and zeroing | 1.6 | none | |
| the rest: accounts, lists, routes and malloc | 4.0 | none | |

Reading is at its roofline, so only fewer passes would shorten it. The largest gap is now the last two rows, in which only `memmove` takes over 0.5 ns. Calm was not profiled at this size.

| not built | why (calculated) |
|---|---|
| a first window of three sweeps, and so four passes | It saves 0.9 ns, but the link waits for three times the partitioning, and in a first step for three times the fresh pages. |
| pages of 512 entries, for 256 | They would halve the accounts. But a pass would need its last page at 78% of its input, and the link would idle for the rest. |
| windows of half the tiles | On the real hosts four more readings cost about 5 ns, which is about what the partition might save. |

## Fast links

**Calm's fall from 1.55 to 1.25 times MPI's speed did not come from the library.** In [the same races](../bench/results/bars/races.txt) 0.1 itself had 1.06 to 1.11, and the new build 1.19 to 1.37.
Two of those three runs were spoilt, and the third gave 1.10 and 1.37. A fresh race was lost to a header that did not compile.
The race has changed since 0.1's figure: turns are shuffled, and each contender must leave its result in the caller's array. We did not separate those two from the change of machine.

`8x4 calm 5e6 3.2e7` has 992 tiles and one pass, so nothing above speeds it up. On 32 quiet cores `coscatter bench` took 253 ms, the median of seven bare steps. The mean rank spent:

| stage | ms | bytes through memory for a write | roofline, at the 3 GB/s that a rank gets there |
|---|--:|--:|--:|
| the pass | 62 | 26 | 43 |
| waiting for the slowest pass, and for the plan | 37 | | 0 |
| the exchange | 141 | 12 if messages stay in the cache, and 64 if none of their three copies does | 20 to 107 |
| the commit | 9 | | 0 |

The aim is about 137 ms. A profile of 4x2 on the busy machine gave the engine's samples to: the kernel 30%, partitioning 16, adding 10, polling 10, libc and so mostly copies 7, sampling 6, reading 3, and CRCs 2.
So the aim needs both an exchange that begins during the pass, and messages that go from the pool to the socket without a copy. The second was not built.
[A plan from a scan, smaller lots, other tiles and more credit](scan-and-stream.md) were tried for the first, and gained nothing.

Other workloads on 4x2, bare, with 5e6 writes a rank into 8e6 cells: one job each on the busy machine. The shares of the engine's samples are percentages, and include the first step's page faults. Wide values were not profiled.

| | step, ms | the mean rank's pass; wait; exchange | read, sample | partition | add | sort, code | copies, CRCs | kernel | polling | the rest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| storm | 122 | 45; 21; 50 | 9 | 11 | 9 | 0 | 4 | 41 | 17 | 9 |
| zipf | 126 | 36; 37; 48 | 8 | 10 | 17 | 5 | 3 | 27 | 17 | 13 |
| unequal | 244 | 20; 10; 211 | 14 | 10 | 13 | 4 | 4 | 35 | 11 | 10 |

## Grids

A grid's cells are numbered in a loop that calls nothing, until one needs wrapping or a search. In the `numbering_speed` example, on the busy machine, that took two dimensions from 3.3 ns a cell to 2.2, and three from 3.6 to 2.6.
Wrapped indices and uneven bisections cost what they did. It was not timed through Python, and log-normal values were not looked at.
