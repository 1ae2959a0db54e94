# A gather moves whole cells, and a cell may have 65,536 values

**Decision.** A gather's slot is a *unit*: a whole cell of up to 256 values, or else the widest equal part of one. All its stages see a layout of units (`flow/units.rs`).
A pattern makes a second order, of units, at its first gather. A scatter's batch grows to hold one write, and a read asks for a wide cell in equal parts.

| option | built | why not |
|---|---|---|
| An entry, a bit and a place for each value, as before | yes | two components fill the pool twice as soon, and each further pass reads all indices again |
| Tiles of values, with an entry for a cell's first value | no | answers would run past their tiles and parts, and the source's inner loops would change |
| Whole cells of any width | no | a tile has at least 64 slots, which would be 32 MB |
| **Units of up to 256 values** | yes | a wide cell whose width is a prime still goes value by value |

## What it gains

Four ranks gathered 8e6 of their own cells. Two gathers of one component took 78 to 117 ms, and one of two 339 to 383 ms. Now the one is the faster, in each of four runs.

Nanoseconds for a cell, as a plain call and by a pattern. Three hosts of one rank each gather 4e6 of 3e6 cells, on unthrottled links. It is the best of three steps, in one run on a very busy machine.

| cell | own cells, before | now | any cells, before | now |
|---|--:|--:|--:|--:|
| 1 double | 12, 4 | 7, 2 | 34, 30 | 34, 32 |
| 2 floats | 21, 4 | 6, 1 | 35, 23 | 17, 18 |
| 2 doubles | 28, 4 | 6, 2 | 43, 28 | 28, 29 |
| 3 doubles | 116, 6 | 7, 3 | 80, 45 | 54, 51 |
| 8 doubles | 206, 11 | 13, 8 | 233, 147 | 204, 224 |

The first row shows the noise, since its path has hardly changed. A second run of the last pattern gave 335 before and 164 now, so a pattern of other ranks' cells has gained nothing that is sure. Most of its time is in copies of the values.

## Wide rows

`bench/sweep.py --axes components` doubles the components from 1 to 65,536, for the same number of values. A value of a scatter took 34 ns at 1, 31 at 1,024, 31 at 4,096 and 38 at 65,536. No call has a jump.

We thought that the budget's slack would hold a few such cells. With 65,536 components, a budget of 9 MiB and blocks of one cell, a rank grew by 3 MB more than with 1,024, and passed its bound.
The bound now counts 128 bytes for each component beyond 1,024. With 16,384 the rank had grown by 0.2 MB more.
