# Input that stays at home, and what a write costs on a fast link

**Decision.** (The window has been [replaced](own-writes.md).) Float writes that stay close together in a rank's own block are added up in a sliding window before they are partitioned (`combine/sum/combiner/`).
On a fast link a rank's mergers share 2 MiB of credit. A merger adds a later sweep before its turn only if a source or a slow link is waiting for that.
A pass that should be the only one takes no checksum.

| option for local input | mesh, over the time without it | |
|---|---|---|
| An accumulator for each busy tile, at the source (f696cf4) | 1.09, 0.85, 1.02 | removed |
| The source hands such tables to its own merger | | not built: a plan that moves the tile, or a second pass, would each need a way back |
| **One window of cells, with terms split at fixed places** (724b236) | 0.75; against 4922cfc 0.71, 0.67, 0.72 | kept: 280 lines, and no later stage knows of it |

**The bars against MPI are all missed, and calm is still slower than at 4922cfc.** Bare, at 724b236, in three runs of seven steps:

| `bench/run 8x4 0 W 5e6 3.2e7` | ms | 4922cfc | best MPI | times as fast as that | bar |
|---|---|---|---|---|--:|
| calm | 257, 240, 219 | 239, 231, 207 | 444, 371, 350 | 1.73, 1.54, 1.60 | 1.8 |
| stencil | 298, 211, 222 | 305, 225, 215 | 415, 309, 317 | 1.39, 1.46, 1.43 | 1.8 |
| mesh | 85, 61, 61 | 120, 90, 85 | 47, 41, 38 | 0.56, 0.68, 0.62 | 0.8 |
| unstructured | 127, 89, 80 | 149, 102, 113 | 60, 54, 49 | 0.47, 0.60, 0.62 | |

The rivals were mpi-local and mpi-direct, and on the meshes mpi-local alone. The second run had the other three as well, which took 1.8 to 3.9 times as long as the best.

All races ran on an otherwise idle virtual machine of 32 AMD threads without AVX-512. A figure is the median of 3 to 13 steps, and the builds of one
table took turns within a run. The first run of each three was disturbed by other tenants. Two builds that do the same work differed by up to 12%.

## The window

The first short cut (below) took away memory traffic and left the instructions: every write was still sampled, located, sorted by tile and added with TwoSum.
The window comes before all of these, and works on cells. It adds more cheaply because **it may refuse a write**. A term is split at two binary places, fixed when the
window opens, so that 2^19 parts add up without rounding. That is one addition of two lanes, with no test for repeated slots. A term with digits outside those 69 places,
a NaN and a cell outside the window all just stay in the batch. So there is no second way to add, and a wrong guess costs only time.

Sums leave as one or two writes a cell. The output is a function of the input alone, so later passes, their checksum and any plan work on it unchanged.

| rule | reason |
|---|---|
| It opens where seven eighths of a batch lie within a tile's width, and moves when it misses an eighth. | Strays, such as contacts, must not move it. |
| It has been a loss if it leaves two thirds of what it took. Then 16 times that cost passes without it. | Taking a write costs about a third of passing it on. |
| Only in the rank's own block. | The source combines other ranks' tiles anyway, after partitioning. |

User nanoseconds a write on mesh, from `perf`, with 8 ranks and AVX2 on a busy Zen 5:

| | window | adding at the merger | partition | sample | convert and check | locate | exponents | all |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| without | | 2.0 | 1.1 | 0.9 | 0.5 | 0.45 | 0.2 | 5.7 |
| with, and the cheaper hash below | 1.3 | 0.5 | 0.3 | 0.3 | 0.6 | 0.1 | 0.05 | 3.7 |

Left to the compiler, the window took 1.6: it cleared and copied a scratch array for each group. **We now think 0.8 out of reach for this interface**:
a rank still moves about 145 MB where mpi-local moves 100 (calculated), and the times stand nearly in that ratio.
It does nothing for cells of several components, for other operations, or for a mesh whose cross-section is wider than a tile.

## Calm

`perf` shows no function that is dearer than at 4922cfc, and these virtual machines count no cache misses. By our count a write moves some 90 bytes through memory, a third of them
only because records leave the cache while they wait at a merger: 2 MiB of credit for each of seven senders is ten sweeps. So a rank's mergers now share 2 MiB, with at least 256 KiB each.
A rank that sends to one neighbour keeps it all, and a link that this slows below 100 MB/s counts as slow, and gets its whole credit back. No link with a long round trip was timed.

| calm, ms, in two runs of 13 steps | | |
|---|--:|--:|
| 4922cfc | 219 | 227 |
| 2 MiB for each merger | 231 | 237 |
| **Shared** | 218 | 213 |
| That, and tiles of half the size | 219 | 202 |
| That, and input fetched with the non-temporal hint | 212 | 218 |
| That, and never merging for a fast link | 224 | 207 |

Each "that" is the shared credit. These builds also had the cheaper hash. In the final runs, without it, the processor time was level with 4922cfc's in the two quiet ones, but a step was 4 to 7% longer. **So the cause is still not known in full.**
Half tiles took 1 to 6% less processor time in five of six comparisons, since Zen 3's second-level cache is just one table. They are the next thing to try, but would change every job on slow links too.

## The kernels, with AVX2

| | before | after | |
|---|--:|--:|---|
| **The range filter by a table of permutations.** Reading, checking and filtering, in ns a write, with a budget of 32 MiB | 7.0 | 5.1 | kept |
| A sample hash of 32-bit multiplications, eight at a time | 0.9 | 0.5 | not kept |

One 32-bit hash (multiply, shift, multiply) failed `no_stride_fools_the_count`. With a shift before each multiplication it passed all tests of plans, and counted as well as a full mixer over 44 strides.
But other samples make other plans, and under those two of the eight seeds of `a_step_whose_connections_back_off_for_seconds_has_no_resends_or_detours` had resends.
We believe that the hash only exposes [a limit of that rule](stalls.md#what-it-costs-and-what-is-left). It is worth 2% of calm, so it waits until that is settled.

The merger's addition is unchanged: it takes 0.8 ns in the cache and 2.2 from memory. Tiny rounds are still 6 to 8% slower than 4922cfc's on `8x2`, and 12 to 18% on `1x32`.
Their profile is flat: seven tenths kernel, and no function of ours gains more than 1.5% of the library's samples.

## The first short cut

| option | mesh, ms | unstructured, ms | |
|---|---|---|---|
| All writes pass through the pool | 93, 92, 93 | 120, 127, 131 | |
| Pre-aggregation at the source; sums leave as their two doubles | 101, 78, 95 | 134, 119, 118 | 300 lines, and a gain in one run of three |
| The same, in an earlier series (4922cfc beside it: 122, 92, 86 and 113, 105, 100) | 132, 83, 78 | 143, 120, 113 | it gave up only if half of the writes were left, not a third |
| Sums leave by the ordinary drain (without it: 181, 100, 92 and 129, 114, 106) | 181, 92, 91 | 184, 153, 141 | draining and adding again took 13 ns a cell |

The source kept up to four accumulators. A tile with a quarter of a batch got one, and lost it after eight batches with under an eighth.
Its sums then went to the partitioner like any writes, so passes, the sample and a plan that moved the tile needed no special case.
A table that had not paid was followed by 16 times as many writes without one. A rank of four grew by 25 MB in place of 65.

**The wrong guess was that memory is the only limit.** mpi-local moves about 100 MB a rank in 39 ms, and we about 220 MB in 92, which fitted.
But with a third of our traffic gone, the instructions took its place. Nanoseconds a write on mesh with the short cut, from `perf`, with four ranks and AVX2:

| adding, at the source and again at the merger | sample | locate | emptying tables into pages | convert and check | exponents | checksum | all | mpi-local, whole |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2.4 | 1.0 | 0.5 | 0.7 | 0.5 | 0.25 | 0.2 | over 6 | 2 |

It was designed with AVX-512, where splitting a batch by tile is nearly free. Without, that took 1.8 ns on unstructured.

## Adding out of turn

5a03cd5 let a merger add whatever its band had room for, so that no source waited for its pages. That keeps a band of tables in use, and no cache holds them.

| calm, ms | | | |
|---|--:|--:|--:|
| 4922cfc | 240 | 207 | 211 |
| Everything at once (5a03cd5) | 301 | 290 | 289 |
| The same without the checksum | 325 | 280 | 280 |
| Raw records from other hosts wait for their turn | 299 | 248 | 240 |
| **And so do the host's own pages** | 318 | 229 | 218 |

Pages now wait only if their source has sent its last list, and they belong to its last lot. An earlier lot can't wait: the next may go back to an older sweep.
With that alone, calm took 252, 227 and 222 ms against 4922cfc's 229, 225 and 213. In the final races, some commits later, it was 8 to 28% behind, and we have not found why.
At 37281cd it was 7 to 11% behind, and stencil 0 to 8%. On a busy machine, builds of 26f961d, b56f810 and 37281cd could not be told apart, so no commit has been blamed.

## What did not help

| ms, in the same runs | mesh | calm |
|---|---|---|
| As it was, with the short cut | 132, 83, 78 | 252, 227, 222 |
| Input fetched with the non-temporal hint | 128, 79, 72 | |
| The block written past the cache | 142, 82, 71 | |
| Both (calm: with 512 KiB of credit) | 139, 83, 68 | 288, 219, 245 |
| 512 KiB of credit in place of 2 MiB | | 266, 226, 225 |
| That, and tiles of half the size | | 299, 223, 223 |
| 256 KiB of credit | | 322, 217, 197 |

The last led to [the shared credit](#calm).
