# Input that stays at home, and adding out of turn

**Decision.** Local input has no short cut: one was built, and did not win by more than the noise. It is in f696cf4, carried over from the older code on which it was timed. A merger adds a later sweep before its
turn only if a source or a slow link is waiting for that. A pass that should be the only one takes no checksum.

**All three bars are missed.** Times as fast as the best of five MPI programs (of mpi-local alone on the meshes), bare, in three runs:

| `bench/run 8x4 0 W 5e6 3.2e7` | bar | now | 4922cfc beside it |
|---|--:|---|---|
| mesh | 0.8 | 0.44, 0.42, 0.41 | 0.42, 0.43, 0.42 |
| unstructured | | 0.46, 0.44, 0.41 | 0.50, 0.52, 0.47 |
| calm | 1.8 | 1.57, 1.53, 1.61 | 2.01, 1.78, 1.73 |
| stencil | 1.8 | 1.34, 1.40, 1.51 | 1.44, 1.66, 1.48 |

All races ran on an otherwise idle virtual machine of 32 AMD threads without AVX-512. A figure is the median of 3 to 7 steps, and the builds of one
table took turns within a run. The first run of each three was disturbed by other tenants. Two builds that do the same work differed by up to 12%.

## The short cut

| option | mesh, ms | unstructured, ms | |
|---|---|---|---|
| **All writes pass through the pool** | 93, 92, 93 | 120, 127, 131 | kept |
| Pre-aggregation at the source; sums leave as their two doubles | 101, 78, 95 | 134, 119, 118 | 300 lines, and a gain in one run of three |
| The same, in an earlier series (4922cfc beside it: 122, 92, 86 and 113, 105, 100) | 132, 83, 78 | 143, 120, 113 | it gave up only if half of the writes were left, not a third |
| Sums leave by the ordinary drain (without it: 181, 100, 92 and 129, 114, 106) | 181, 92, 91 | 184, 153, 141 | draining and adding again took 13 ns a cell |
| The source hands its tables to its own merger | | | not built |

The source kept up to four accumulators. A tile with a quarter of a batch got one, and lost it after eight batches with under an eighth.
Its sums then went to the partitioner like any writes, so passes, the sample and a plan that moved the tile needed no special case.
A table that had not paid was followed by 16 times as many writes without one. A rank of four grew by 25 MB in place of 65.

**The wrong guess was that memory is the only limit.** mpi-local moves about 100 MB a rank in 39 ms, and we about 220 MB in 92, which fitted.
But with a third of our traffic gone, the instructions took its place. Nanoseconds a write on mesh with the short cut, from `perf`, with four ranks and AVX2:

| adding, at the source and again at the merger | sample | locate | emptying tables into pages | convert and check | exponents | checksum | all | mpi-local, whole |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2.4 | 1.0 | 0.5 | 0.7 | 0.5 | 0.25 | 0.2 | over 6 | 2 |

So 0.8 needs nearly all of these to go. Handing tables over would save about 1.3, by this profile. A next attempt should first make the sample and
the exact addition cheaper with AVX2, which would help calm too, and should be profiled with `COSCATTER_SIMD=avx2`: ours was designed with AVX-512,
where splitting a batch by tile is nearly free. Without, that took 1.8 ns on unstructured.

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

The last may be a gain, but would starve a link with a longer round trip, which this machine can't show.
