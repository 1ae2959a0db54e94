# Halos and patterns against their bars

**Decision.** A halo walks its cells by lines and merges its groups in vectors, and a pattern is sorted by radix. Shared nodes and both patterns **still miss their bars**.
For the two short rounds, the commit alone takes longer than the bar allows. All figures are from single runs on 8 cores of a busy machine, with AVX2, where equal runs differed by up to half.

| design | gain | verdict |
|---|---|---|
| **lines and 32-bit nodes for 16-byte points; groups of one size in rows, added by TwoSum** | ghosts 1.1 to 1.5 times, nodes listed by element 2 to 4 times | kept. The two were not timed apart |
| **a radix sort of a pattern's chunks** | making one 74 to 30 ns a value; a gather that skips 93 to 56 | kept |
| **a pattern's own 32-bit values converted in vectors** | 9.0 to 7.5 ns a value | kept |
| **Python's tuple of axes interleaved in one pass, into 32 bits** | a 3-D scatter 55 to 46 ns, a gather 44 to 34 | kept |
| **a grid's strays found by a bitmap** | the loop that it replaces took 2.4 ns of 38 | kept, and not timed alone |
| a replay that fetches its pages 128 picks ahead, and not one stretch | none: 14.4 and 17.4 ns against 18.8 and 15.3 | dropped |
| a halo's exchange of its own, in one hop | could meet the bar | not built: it has no commit, so a failure could count a term twice |
| a pattern's own cells in rows, summed in registers | at most 0.15 ms of the mesh's 1.3, calculated | not built |
| a replay that combines a graph's repeats without the pool | at most the 4 ns of putting, calculated | not built: a chunk has few repeats, so it needs a table for every hot tile at once |

## Shared nodes

`halo shared 30` on 1x8 took 241 µs against 66, under `perf`. Two runs without it, on a busier machine, gave 307 against 73 before the change and 424 against 80 after. So no gain shows in this bar.

| a rank's µs | reading cells | into the pool | the merger's table | the block | picking and storing | adding | all else, mostly waiting |
|---|--:|--:|--:|--:|--:|--:|--:|
| | 4 | 4 | 6 | 2 | 4 | 1 | 220 |

**Roofline.** The rival is one hop with 24 kB, and a commit is at least three. On the quiet machine the rival takes about 29 µs, so the bar leaves 44.
The data's own 21 µs could fall to about 10, if a block took a run of slots without a table. That would be 5% of the round.

## A mesh's pattern

| `TASK=pattern bench/run`, ms | coscatter | PETSc |
|---|--:|--:|
| `4x2 0 mesh 1e5 8e5` | 1.41 | 0.47 |
| `4x2 0 mesh 1e2 8e5` | 1.21 | 0.18 |
| `4x2 0 mesh 1e2 8e2` | 0.73 | 0.08 |
| `1x1 0 mesh 1e5 1e5` | 0.62 | 0.16 |

By `perf`, a rank adds for 0.19 ms, rounds and looks over the exponents for 0.10, and writes the output for 0.03. No other function of the library reaches 0.02.

**Roofline.** No write of this mesh leaves its rank, so PETSc sends nothing and waits for nobody. A round with next to no cells takes longer than the bar's 0.59 ms.
Exact limbs are 16 bytes a cell and must be rounded, so even one rank alone can't be under about 1.5 times `+=`. The bar needs a commit that costs nothing.

## A graph's pattern

`4x2 0 graph 5e6 3.2e7` took 135 ms against 87, and 165 against 118, both under `perf`. With 8e6 cells it took 102 against 47. The bar's own 8x4 was not run here.

| ns a write, of 28 | putting into the pool | adding | cutting and looking for repeats | draining, sorting and encoding | the output | polling | kernel, waits and the rest |
|---|--:|--:|--:|--:|--:|--:|--:|
| | 3.9 | 3.1 | 1.8 | 2.9 | 0.7 | 3.8 | 12 |

**Roofline.** PETSc reads 12 bytes and misses the cache once for a write. We read 12, write 10 and read those again, and hot tiles are then drained, cut and added a second time.
At the 2 to 3 GB/s that each of 8 busy cores gets here, those 32 bytes alone take 11 to 16 ns, against PETSc's 17 to 24 in all. So the bar is within reach only without the second pass.

## Calls that nobody had tuned to

From Python on 2 hosts of 4 ranks, in ns a value: `f32`, `i32`, 3 and 5 components, strided and transposed fields, and 2-D and 3-D boxes of 2e3 to 2e6 cells.
Types and strides changed little. The largest gaps were these, and [small adds](packed-sums.md#small-adds).

| | before | now | for comparison |
|---|--:|--:|---|
| 40^3 hexahedra, nodes listed by element | 20 | 6.8 | NumPy's local sum alone: 3.2 |
| 10^3 spectral elements of order 7 | 23 | 7.6 | 5.2 |
| a gather that skips a tenth of its indices | 77 to 110 | 51 to 60 | without skipping: 20 to 35 |
| `allreduce` of 2e6 values | 44 to 62 | unchanged | it is a scatter and a gather, with an index for each value |
| 3,000 hashed keys | 800 to 1,600 | unchanged | a vast array has 128 sweeps, however few its writes |
| `merge_into` the inside of a padded array | 7 | unchanged | without padding: 2 |
