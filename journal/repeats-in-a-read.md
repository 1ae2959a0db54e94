# A read asks once for each cell

**Decision.** A read chains the positions that ask for one cell, through its own output, and asks only for the chains. A table has the chains' heads.
Cells that find no room in it go on lists by their hash, also through the output, and a few lists at a time are then made into chains.
So the memory is fixed, however many cells there are. A read skips all that if a sample shows that under a fifth of its cells repeat. The code is in `api/read/repeats.rs`.

| option | asked for, if the distinct cells are many times the room | built | why not |
|---|---|---|---|
| Ask for every index, as before | every index | yes | one owner answers for every particle of the job |
| Distinct cells within a batch, or a cache across batches | nearly every index | no | a cliff where the hot spot outgrows the room, which is about 100,000 cells. Tidewater's has 2 million |
| The gather's bitmaps, with a pass over the indices for each roomful | each cell once | no | 400 passes for 4e7 distinct cells |
| Sort each part of the indices into the output | each cell once | no | a 32-bit value has no room for a 64-bit cell |
| **Chains and lists through the output** | each cell once | yes | up to three more misses of the cache for an index |

## What it gains

Six ranks on three hosts at 200 Mbit/s each read 2e6 indices of 1,000 cells. In three runs that took 2.58 to 2.60 s before, and 0.11 to 0.12 s now. A gather takes 0.04 to 0.06 s.

`bench/sweep.py --axes writes --calls read --mbit 1000` reads from 6.3e6 cells. From 4e6 indices a rank to 6.7e7 the busiest link carried 1.51 times
the floor at every point. That is 4 bytes of place and 8 of value for each distinct cell.

## What it costs

**Where links cost nothing, a read with many distinct cells and few repeats of each is up to twice as slow as before.** This is the processor time of both ends, in ns for an index.
Three hosts of one rank read 5e6 indices of 1.2e7 cells from Python, on unthrottled links. The machine had five times as many busy threads as cores, so the figures are high, and vary by a fifth.

| indices | before, three runs | first try, two runs | now, one run |
|---|--:|--:|--:|
| even, half as many | 55 to 60 | 65, 68 | 66 |
| the rank's own | 17 to 19 | 20, 21 | 22 |
| of one cell | 44 to 52 | 19, 23 | 20 |
| of 1,000 cells | 48 to 52 | 27, 29 | 25 |
| of 30,000 | 48 to 52 | 48, 51 | 30 |
| of 100,000 | 45 to 53 | 93, 96 | 64 |
| of 1e6 | 51 to 54 | 122, 123 | 81 |
| of 4e6 | 49 to 59 | 145, 149 | 110 |
| 30% of 12,000, the rest even | 48 to 57 | 111, 115 | 89 |
| a power law | 52 to 57 | 90, 101 | 80 |
| sorted, three for a cell | 45 to 53 | 62, 69 | 65 |

A rank that shares a gigabit with seven others needs 770 ns for the 12 bytes of one index, so there any repeat pays. The caller's thread does not know how fast the link is, so it cannot choose by that.

## A wrong guess

The first try fetched the lesser of a position and its link, so as not to fetch the end mark. We thought that links point backwards. But a read takes its pieces from 16 places in turn,
so half of them point forwards, and those were never fetched: one load was 39% of the caller's loop. The last column mends that, and has slots of 16 bits, so that the table fits the second-level cache. The two were not timed apart.

## Limits

Under the default budget the lists serve about 1e8 distinct cells. Beyond that a list is taken in parts, and a cell may be asked for in each. So it may in the small steps of a read beside another.
