# A plan from a scan, and input that is read once

**Decision.** Arrays beyond the pool are *scanned* first: all indices, and about one value in 2,048. The plan is made while their first pass runs.
Behind a slow link that pass has a quarter of a window. On a fast link it streams, and is the only one if a merger can hold its block.
Input that can be read only once streams in the same way, with a plan from its first lot.

**The problem.** On 64 real hosts the links were idle for the first 1.1 s of a step, and for 2.9 s of a job's first. All of it was the first pass, which came before the survey.
The survey needed every value's exponent, since their range bounds a merger's memory.

| option | | |
|---|---|---|
| scan all indices and few values; a narrow first window | the same sample, plan and 1,607 MB; a fifth pass | **kept** |
| scan every array that needs a plan | 8x4 calm: the slowest source ends at 106 ms, where the plan came at 86. Three simulated tests with thin margins failed | only beyond the pool |
| a narrow first window for every input | with 5 writes a cell it merges to so little that the links stopped for 11% of a simulated step | only with fewer writes than cells |
| sample the first 3% of the writes | Tidewater's hot cells hardly repeat in them, and would weigh about 20 times too much (calculated) | not built |
| stream small lots over a slow link at first | each lot sends the hot cells again: about 0.5 s of link (calculated) | not built |
| lots of a quarter of the size on fast links | calm 299 ms to 406, storm 224 to 289, unequal 416 to 593: each lot brings all tables through the cache | no |

Times are from 32 quiet AMD cores of family 25 with AVX2, one job of five timed steps each. The jobs of calm lost 6% of their time to the machine's host.

## Values that the plan has not seen

One value in each stride is looked at, at a place that the round and the rank decide. Whatever the values, the chance that over `n` strides of them lie above all that were seen is under `e^-n`, for the whole job together.
A table is confined to the digits of the plan's range, and lists these *outliers*, at 12 bytes each. So sums stay exact, and memory keeps its bound. Capping only the *number* of digits would not do: an outlier that came first would take them.

We first forgot that C can change its values after the scan. A test that does so ran a merger out of memory. Now each pass counts its outliers, and 128 strides of them are *bad input*.

## Input that can be read only once

If it fits the pool, nothing is special. Otherwise its report says that the range is *open*, and every merger keeps all its sweeps open.
No bound in blocks can hold for all values then, since an exact sum can take 316 bytes. Tables get their usual room and the two blocks that are meant for results in transit: an eighth of the budget and about 30 bytes a value.
Limbs take 22. Beyond that room the round fails as out of memory. Such an input never has tables of its own writes, since the merger would wait for them.

## The cost of a write

**The aim of 1.5 times the trial program is still missed.** `report_cost_of_a_write` took 31.2 ns on the quiet machine, beside the trial's 16.0.
Two later runs on another such machine, with the count of outliers and with switches for the trials below, took 33.4 and 35.5. The table has a profile of the first of those. So the fifth pass and the scan have eaten most of what the loops gained.

| stage | ours, 5 passes | the trial, 3 passes | roofline |
|---|--:|--:|--:|
| scan | 0.8 | none | 0.3 |
| read, hash, locate | 4.4 | with the next | 0.96 a pass |
| filter, widen, count outliers | 2.8 | with the next | |
| partition | 6.7 | 7.5 | 0.5 |
| the pages' accounts, lists and cuts | 2.0 | none | |
| sort | 5.1 | 3.9 | 2.5 |
| encode, decode, add and drain, for hot tiles too | 7.7 | 4.5, for 5% more bytes | 1.8 |
| copies and zeroing | 2.1 | none | |

Each change by itself, from profiles on a busy machine of family 26, where equal runs differ by a fifth:

| change | its stage, before; after | |
|---|--:|---|
| one loop checks, hashes and locates flat indices, and fetches a line at a time (`source/x86.rs`) | 5.8; 2.7 to 3.6 | kept |
| separate loops with batches of 512, and fetching within the hash | 5.8; 4.9 | no |
| a cursor is also the place in the page, so a full buffer needs no chain | 11.0; 7.4 | kept |
| each entry fetches the next line of its buffer | a first pass: 3.9; 3.1 | kept, from 1,024 buffers on |
| fetching the line of the entry 24 ahead | a first pass: 3.1; 3.3 | no |
| the sorter notes repeats in a word, not in a list | in C: 1.13; 0.85 an entry | kept |
| the sorter places indices, and then gathers the words | in C: 1.17; 1.5 | no |
| the sorter fetches the next bucket while it ranks | no change shown | kept |
| the sorter marks a page while it copies it ("Mark a page while the sorter copies it...") | quiet, but on two machines: 5.8; 6.7 | taken out |
| non-temporal fetches, batches of 256, or the line of the entry 16 ahead, one for each rank of a run | quiet: all within 5% | no |
| owners of unequal blocks are looked up in a loop of their own | that loop alone: 3.6; 2.4. A table of eight times the size: 1.9 | kept, with the small table |

**We had blamed the 8,192 ways too much.** Four passes of a C loop took 6.5 ns with them, 5.9 with 2,048 and 5.1 with 256. Two levels took 10.0, and putting off each full buffer while its lines are fetched 7.8.
So a partition stays one tile. Hot partitions still stay in the pool: leaving it would save one pass of about 1.2 ns.

## Fast links

`coscatter bench` on 8x4, bare, 5e6 writes a rank: the ms that the mean and the slowest rank spent in each stage. That build scanned storm too.

| | step | source | aggregator | merger |
|---|--:|--:|--:|--:|
| calm, without a scan | 246 | 48; 74 | 13; 19 | 22; 30 |
| storm | 207 | 61; 101 | 13; 25 | 19; 27 |
| unequal | 536 | 67; 286 | 16; 63 | 20; 35 |

With 32 ranks this machine gives each about 3 GB/s. A source moves 26 bytes a write, which is 43 ms, so it is at its roofline. Half of a step is TCP, CRCs and waiting for the slowest rank. Tiles of half or twice the size gained nothing.
Four times the credit and backlog took unequal from 536 ms to 416, but in a second trial only from 466 to 451, and calm from 221 to 254. The backlog alone gave 426 and 221. Equal jobs differed by 12%, so both stay.
One race gave 1.9, 2.0 and 3.3 times the speed of `mpi-direct` for calm, storm and zipf, where the aim is 2.5. It scanned all three.

## Other types and layouts

Through Python, 4e6 random writes a rank into 1e6 cells each, on the quiet machine: ns a write, the best of six rounds of one job. Equal cases differed by up to 7, so only the last three columns are gaps.

| ranks | `f64` sum | other types and index widths | max, min, xor | 3 components | unequal blocks | 3-D grid | log-normal, σ = 6 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 10.8 | 8.2 to 12.5 | 17.7 to 19.8 | 10.7 | 15.9 | 20.1 | 36.1 |
| 4 | 17.2 | 12.5 to 17.4 | 11.7 to 16.8 | 18.0 | 24.2 | 27.5 | 25.8 |

Unequal blocks were mended afterwards, as above. A grid's numbering is scalar, and reads three indices. Wide values need planes.
Writes all to one cell took 3.5 ns on one rank, with their batches merged in a register. That has not been timed beside the build without.

## What could not go

The refiner serves vast arrays, the sieve gathers, and the stripes keep a reader from mapping all of its neighbours' pools. Streaming replaces none of them, nor the windows that make a cell cross a slow link once.
