# A grid is a numbering of the cells

**Decision.** A grid's cells are numbered box after box, so a block stays a range, and nothing after the reading of the indices knows of grids.
A caller's indices become numbers 128 cells at a time, in `Layout::number`, which every call shares. The box is found as in a grid file: a table for each axis gives a
*patch*, and the patch its box.

| how to find the box | any tiling | cost of a cell | memory | |
|---|---|---|---|---|
| divide by the box's extent | no: not even a DMDA's, whose first boxes are longer | three divisions | none | not built |
| a k-d tree of the boxes | not a pinwheel, unless boxes are split | 11 unpredictable branches at 2,048 ranks | O(ranks) | not built |
| a patch between every two planes in which a box ends | yes | four loads | O(ranks³) for an uneven bisection | not built |
| **the same, with planes left out once patches pass 8 a rank; a patch then lists its boxes** | yes | four loads, and a search only in such a patch | O(ranks) patches | |

The general case is thus the usual one with longer lists, and no second structure. An axis too long for its table rounds its planes, which gives lists in the same way.

## Figures

`cargo run --release -p coscatter-core --example numbering_speed`, with random cells. The best of several runs on a busy machine, between which they differed by a factor of up to two.

| layout of 2,048 ranks | ms to make | ns a cell |
|---|--:|--:|
| linear | 0.0 | 0.1 |
| 45,000², 32 x 64 | 1.3 | 5.0 |
| 45,000², slabs | 1.5 | 5.2 |
| 1,260³, pencils | 0.6 | 5.5 |
| 1,260³, bricks | 0.6 | 5.6 |
| the same, one index of each cell a period away | 0.6 | 8.8 |
| the same, five periods away | 0.7 | 11.3 |
| 1,260³, uneven bisection | 3.6 | 41.6 |

- The first tables had 4,096 entries, to stay in the first-level cache. At 45,000² some 4% of the cells (calculated) then fell where a plane had been rounded, and
  each of those cost a mispredicted search, for 8.6 ns a cell in one run. With 65,536 entries none does.
- An index within one period is wrapped by an addition. Only one further away is divided.
- A linear layout pays a predictable branch for each 128 cells; the grid's loop is out of line. In a world of one, ten sums of 4 million random writes took a median of 6.2 ns of processor time
  a write before (9594051; 4.6 to 7.1) and 6.3 after (3a62124; 5.0 to 7.1), over 25 runs each in turn. That shows no change, and could not show one of a few percent.
- The loop is scalar, and about doubles what a write costs on a fast link. Vector gathers from the tables have not been tried.

## Checking the boxes

Overlaps are found while the patches are filled, since two boxes that share a cell share a patch: no pass over all pairs. With no overlap, a gap shows in the volumes, and
bisection finds one of its cells. Whom to blame for it is a guess. The nearest box was the first, and a test showed it wrong: the first cell of a gap is a corner, where a good neighbour is
as near as the box that fell short. Of the nearest, it is now one that could grow over the gap.

## Learning the other boxes

`World::grid` is a gather of one cell of 16 words from each rank. Each rank then judges the same table, and comes to the same verdict.

| how a bad box fails the call | |
|---|---|
| an error of its own | One more status in three bindings, and a failure that names no round. |
| `Failed`, made up for the gather's round | That round committed, and `outcome` would say so. |
| **the blamed rank refuses a second round** | It is bad input like any other. Only a failure pays for the round. |

A restarted rank cannot learn the boxes so, since the survivors make no such call. Keeping them in the log would have put O(ranks) bytes in every record that names a layout.
Codes can nearly always compute their boxes, so there is `Layout::even_grid`. Its rule is that of both users: `bindings/tests/programs/dmda.c` holds it against PETSc's own
decomposition and ordering. The tests have mpi4py-fft's formula. Its version 2.0.6 was
run once by hand, on six ranks: `local_slice` of slabs and of pencils, before and after the transform, gave the even cut, and a result had the shape and the cells of its array.
