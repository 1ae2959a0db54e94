# Deposit and interpolate

**Decision: a deposit is a scatter whose input makes its terms from the particles, a chunk at a time. Clouds in the rank's own box go to its tables whole, as *stencils*.
An interpolation reads that box in place, and gathers the rest in bounded parts.** The coastal model with `deposit` takes 2.1 times MPI's time, and **misses its bar of 1.5**.

| question | chosen | not chosen | why |
|---|---|---|---|
| Who makes a deposit's terms? | the engine's thread, 128 kB at a time | the caller's, as for a callback | no queue and no waking, and the terms are still in the cache when they are read |
| In what order? | one corner of 128 particles at a time | particle by particle | every loop is then a plain vector loop, whatever the dimensions and the order. An exact sum has no order |
| How do own terms reach the tables? | as stencils: a look-up for each row of cells, and no indices | as writes, through the reader of any local input | 1.3 to 2.7 times as slow, below |
| | | one kernel from the position to the table, in AVX-512 | a third faster in a trial, but AVX2 needs another, for each order and number of components |
| | | exact sums in a window of the input's own | it is [the sliding window](local-input.md) again, and its sums would not fit the tables' scale |
| How do later passes know what the tables took? | a bit for each particle | they judge each stencil again | that depends on when its tile was opened |
| What is the first chunk? | a sample from all over the particles | the first particles | the source judges by it, and sorted particles begin at their box's edge |
| How does an interpolation get other ranks' cells? | an allreduce of the number of gathers, and then gathers of up to an eighth of the budget | one gather of the distinct cells | for dealt particles in a large grid, those are all the terms |
| | | one gather for each corner | 27 rounds for the quadratic shape, even if all particles are at home |
| | | parts that fit the budget's slack, 2 MB | 1e7 dealt particles would take 1,700 rounds (calculated) |
| And if the strays crowd? | one gather of the box round them | their terms | it has fewer cells, and the loop for the rank's own box reads it |
| A share of 0 beyond the grid | left out | bad input, as when spelled out | codes clamp their particles to the last node |
| Several threads add to an accumulation | a lock, and once two have met there, a small tray for each | the lock alone; a chunk for each thread | an element's few values would meet at the lock in every add; chunks grow with the threads |

## Figures

All are from four shared cores of a busy Xeon, and vary by a quarter from run to run. Times are ns a particle for a whole unstored round on one rank, the least of 5 to 20.
`bench/particles.c` takes the first column as its arguments. To spell the terms out takes its generic C loop 29 to 400 more.

| particles, side, dimensions, order, components | `deposit` by writes | by stencils | spelled-out scatter | `interpolate` | spelled-out gather |
|---|--:|--:|--:|--:|--:|
| 750000 362 2 1 3 sorted | 81 | 36 | 50 | 21 | 54 |
| 750000 362 2 1 3 shuffled | 85 | 46 | | 31 | |
| 750000 362 2 1 1 sorted | 43 | 19 | | 13 | |
| 1e6 64 3 1 1 sorted | 142 | 53 | 104 | 42 | 166 |
| 1e6 64 3 1 3 shuffled | 295 | 134 | | 60 | |
| 3e5 64 3 2 1 sorted | 460 | 361 | 666 | 105 | 463 |
| 1e6 64 3 0 1 shuffled | 33 | 28 to 42 | **15** | 33 | **28** |
| 1000 16 2 1 3 sorted | | 265 | **137** | 188 | **83** |
| 750000 362 2 1 3 dealt, on 2x2 | | 236 | **213** | 171 | 178 |
| 3e5 200 3 1 1 dealt, on 2x2 | | 504 | **393** | 737 | **499** |

The first row takes 34 and 21 from Fortran, and 32 and 25 from Python, where spelling the deposit out in NumPy takes 315. Ten particles take Python 78 and 114 µs.
With 1, 2 and 4 threads, a deposit of `3e6 724 2 1 3 sorted` takes 34, 31 and 16, and of `3e6 64 3 1 1 shuffled` 68, 46 and 29. An interpolation uses one thread.

The quadratic shape gains least. A cloud is left to the slow way if it wraps round the box, as 9% do here, or if one of its 27 terms has digits below the tables' unit. Its least share is often that small.

| an accumulation from C, ns a value | one thread, before | one | two | four |
|---|--:|--:|--:|--:|
| 1 value an add | 76 to 84 | 95 to 101 | 51 | 35 |
| 8 values | 14 to 16 | 15 to 18 | 9.6 | 8.4 |
| 64 values | 7 to 10 | 6 to 8 | 5.8 | 6.6 |

## The coastal model

`race.py large 2x2 0 mpi disk exact nx=1024 ny=512 particles=3e6` has the ranks of `large 4x4` on a quarter of the cores. Milliseconds for a time step, the median and the range:

| MPI | halos | `deposit` by writes (two runs) | `deposit` by stencils |
|--:|--:|--:|--:|
| 44.3 (44.2 to 45.6) | 44.3 (42.3 to 44.5) | 141 (133 to 149) | 93 (91 to 95) |

| ms of that, by `perf` | |
|--:|---|
| 28 | what MPI's version does too, without its deposit |
| 16 | the pass that fills the arrays of positions and values, and finds the top speed. MPI's whole deposit takes as long |
| 8; 7; 3.4 | adding to the tables; splitting the terms; looking up the rows |
| 9 | positions, shares and terms |
| 4 | zeroing, rounding and copying the block |
| 18 | waiting for the slowest rank, the second round of each time step, and all else |

**The limit.** In a C trial of the first row's loop alone, an inexact `+=` took 13 to 16 ns, stages like ours 25 to 30, and one fused AVX-512 kernel 18 to 19.
So with that kernel the model would still take about 1.8 times MPI's time. To reach 1.5, the library would also have to read the particles' own structures, and form mass times velocity itself.

| a step on the way, first row | ns |
|---|--:|
| stencils, with a branch and two prefetches in each look-up, and a loop for each corner | 52 |
| a look-up without branches that stayed scalar, since its stores might have changed the tiles' fields | 47, of which 12 look up |
| the same into a local array, which the compiler makes a vector loop, and adding without bounds checks | 36 to 46, of which 4 |

The simulator has no particles. To a node, the chunks of a deposit are writes made on demand, which it runs. Stencils are checked with real processes, against the spelled-out scatter.
