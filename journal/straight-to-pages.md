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

**Calm's fall from 1.55 to 1.25 times MPI's speed did not come from the library.** In [the same races](results/one-machine-d3cb3d83-races.txt) 0.1 itself had 1.06 to 1.11, and the new build 1.19 to 1.37.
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

Other workloads on 4x2, bare, with 5e6 writes a rank into 8e6 cells: one job each on the busy machine. The shares of the engine's samples are percentages, and include the first step's page faults.

| | step, ms | the mean rank's pass; wait; exchange | read, sample | partition | add | sort, code | copies, CRCs | kernel | polling | the rest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| storm | 122 | 45; 21; 50 | 9 | 11 | 9 | 0 | 4 | 41 | 17 | 9 |
| zipf | 126 | 36; 37; 48 | 8 | 10 | 17 | 5 | 3 | 27 | 17 | 13 |
| unequal | 244 | 20; 10; 211 | 14 | 10 | 13 | 4 | 4 | 35 | 11 | 10 |

## Wide values and the other workloads

The aims at 8x4, bare, are 1.3 times the best MPI's speed for wide values, and 2 for the other workloads that are not mostly local. **At 4x2 none of these six reaches that.** Calm is there to compare.

```sh
COSCATTER_SIMD=avx2 perf record -e cpu-clock -F 1000 -- bench/run 4x2 0 W 5e6 8e6 9 coscatter-bare mpi-direct
```

Each row is one race on 8 cores of the busy machine, with no wrong cell. mpi-combine did not run, and may be the better rival under skew. Stencil was not profiled.
The stages are the engine's ns a write over all ten rounds, so they include the first rounds' fresh pages, which the median step has fewer of.

| | step; MPI's, ms | times as fast | read, sample | partition | add | round, drain | sort, code | copies, CRCs | clearing pages | other kernel | polling | the rest | all | roofline |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| wide-values | 141; 161 | 1.14 | 2.7 | 2.9 | 6.5 | 3.0 | 0.2 | 1.4 | 4.9 | 6.8 | 7.5 | 2.9 | 38.8 | 5.3 |
| islands | 83; 123 | 1.49 | 2.5 | 2.8 | 1.8 | 0.4 | 0.1 | 0.8 | 3.9 | 5.6 | 4.3 | 1.9 | 24.1 | 5.2 |
| wide-shore | 105; 206 | 1.96 | 2.8 | 2.9 | 2.8 | 1.1 | 1.3 | 1.1 | 4.3 | 5.1 | 3.0 | 2.8 | 27.2 | 4.9 |
| surge | 115; 133 | 1.15 | 3.9 | 1.0 | 6.7 | 0.4 | 0.2 | 1.5 | 2.9 | 2.9 | 3.7 | 1.6 | 24.8 | 4.1 |
| graph | 108; 174 | 1.61 | 3.0 | 2.7 | 3.0 | 1.1 | 1.8 | 0.7 | 4.1 | 4.4 | 3.3 | 3.4 | 27.5 | 4.5 |
| ordered | 73; 95 | 1.31 | 2.5 | 1.2 | 1.6 | 0.3 | 0.1 | 1.2 | 4.3 | 6.6 | 3.7 | 2.5 | 23.9 | 5.7 |
| calm | 76; 136 | 1.81 | 2.5 | 2.8 | 1.8 | 0.2 | 0.1 | 1.2 | 2.2 | 6.7 | 3.9 | 2.2 | 23.6 | 5.7 |

The **roofline** is calculated. It has [the 4.0 ns](stored-on-fast-links.md) for a pass, adding and copies, and 0.23 ns through TCP for each byte that the busiest link carried: from 0.2 a write in surge to 7.5 in calm.
It takes a wide addition for one cache line, like any other. The kernel and polling are two to three fifths of every row.

| | its gap beyond calm's | other designs that were tried | not tried |
|---|---|---|---|
| wide-values | adding to the planes and rounding them, 7.5 ns, and twice the polling | [two layouts of digits, three ways to round](integer-limbs.md#wide-values), and [fetching digits ahead](integer-limbs.md#sparse-wide-sums-later) | smaller tiles |
| surge | it takes the way for own writes, where the loop that adds to the tiles has 4.4 ns | none on surge. [Those for own writes](own-writes.md#what-failed) ran on other inputs | the usual way for it |
| ordered | 0.7 ns to look for repeats. It is as quick as calm, but MPI gains more from the order | [appending a batch in runs](partitioning.md), on sorted input: kept | sending runs straight from the input |
| wide-shore, graph | combining hot tiles and coding them, 3 to 4 ns | none on these two on a fast link | |
| islands | none but fresh pages | none on islands | |

All share the source and the exchange for which [other designs](scan-and-stream.md#fast-links) were raced on calm, storm and unequal.

## Grids

A grid's cells are numbered in a loop that calls nothing, until one needs wrapping or a search. In the `numbering_speed` example, on the busy machine, that took two dimensions from 3.3 ns a cell to 2.2, and three from 3.6 to 2.6.
Wrapped indices and uneven bisections cost what they did. It was not timed through Python, and log-normal values were not looked at.

## On two cores of a real host

The store into a page is still the largest item of [a real step](rotation-on-real-machines.md#where-a-usual-hosts-time-goes-now). We guessed that each quantum begins with cold lines, since other stages and seven other ranks have had the cache.
The slow mirror ran on ten machines of two cores and family 25, each with every row in another order. Its time varied by half between the machines, so the figure is the share of the samples.

| | partitioning, % of all | fetching ahead of it |
|---|--:|--:|
| **as it is** | **16.3** | |
| a quantum begins by fetching each partition's line | 13.9 | 2.6 |
| and the line after that | 14.1 | 2.7 |
| that, with quanta of four times the length | 14.1 | under 1.7 |
| a buffer of five lines for each of the 7,680 partitions | 19.5 | |

The guess was wrong: cold lines are a seventh of the loop, and cost as much when they are fetched. Passes of 45% of the pool made the input stream, and took 2.6 times as long. Nothing was kept.
What is left to try is two partitions, the second at the gateway. We calculate 4 of a host's 40 busy core-seconds for that: fewer misses here, no copy into the sorter from cold pages, and an eighth of the spans.
