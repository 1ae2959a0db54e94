# A rank's own writes

**Decision: if most of a rank's writes are for its own block, the one reading adds them to their tiles' accumulators, which the merger adopts.**
The partitioner sees only the rest, as chunks. It replaces [the sliding window](local-input.md). It is 1.2 to 10 times as fast as the release in a box, and **misses most of its bars**.

| option | verdict |
|---|---|
| the sliding window | One float component, 50,000 active cells, and the sums still cross the pool. Deleted. |
| one flat table beside the merger's | Not built: it saves a look-up a write, but a tile then has two tables, and the merger a second way to finish. |
| a hook in the partitioner's loop | Not built: the other writes would stay among the own ones, for the checksum, the sample and the choice of passes. |
| a first pass that copies out all other writes | Not built: their number has no bound. |
| **the merger's tables, and the rest as chunks** | Chosen. |

## Figures

`bench/local.c`, 4e6 writes into 64^3, ns a write for a whole round. The first three columns are from a busy Zen 5 with AVX2, one run each, and vary by a third from run to run.
The last is one run on a quiet Zen 3, of the first landed loop, which fetched in bursts and had a branch in max. The final loop has no quiet figure here.

| | plain | release | now | quiet: over plain |
|---|--:|--:|--:|--:|
| random, 1; 2; 3; 4 components | 2.9; 4.5; 8.1; 12.6 | 11.9; 16.5; 46.5; 60.4 | 5.2; 8.7; 12.3; 12.3 | 3.5; 3.5; 2.7; 1.7 |
| sorted particles, the same | 1.0; 1.8; 2.6; 4.5 | 3.9; 22.4; 68.7; 83.0 | 2.9; 4.6; 7.3; 8.2 | 2.8; 2.4; 2.5; 2.3 |
| sorted: f32 sum; i64 sum; f64 max | 0.8; 1.2; 0.9 | 5.1; 8.3; 8.2 | 2.6; 3.9; 3.6 | 3.6; 3.1; 5.1 |
| sorted, grid indices, 1; 3 | 1.4; 2.6 | 8.6; 69.2 | 5.7; 9.7 | 2.8; 3.1 |
| sorted, pattern, 1; 3 | 0.9; 2.5 | 5.4; 15.5 | 2.2; 6.5 | 2.7; 3.1 |
| Python, 2e6 random: sum of 1; of 3; i64 sum; max | | 10.2; 26.9; 11.0; 8.2 | 6.5; 14.1; 5.4; 5.8 | |

Whole bare rounds by `bench/run`, ms.

| busy machine, 8 cores | rival | release | now |
|---|--:|--:|--:|
| 4x2 mesh 5e6, 5 steps; 15 steps | 10.8; 11.9 | 78 | 45; 24 |
| 4x2 unstructured 5e6, 5 steps; 12 steps | 24 | 79 | 65; 55 |
| 4x2 halo 1e5; storm 1e5 | 1.3; 2.5 | 6.6; 6.3 | 4.8; 3.9 |
| 4x2 mesh 1e5, a pattern, against PETSc | 0.31 | 1.62 | 1.10 |

| quiet machine, the first loop, one run | rival | ours |
|---|--:|--:|
| 8x4 mesh 5e6; unstructured, 7 steps (spoilt: the cores waited 6 s for their host) | 37; 54 | 127; 127 |
| 8x2 halo 1e5; storm 1e5 | 2.7; 5.7 | 9.4; 16.6 |
| 4x2 mesh 1e5, a pattern | 0.39 | 1.34 |

A pattern of `8x4 graph 5e6` hung in that run, for a message that cost more than its share of credit. It has not been timed since that was mended.

## The roofline, and where the time goes

A plain `+=` is about 5 instructions. An exact write needs 4.5 to split, 1.5 to widen and check its index, and 7 to add into a flat table: 13, or 1.25 ns at
2.6 GHz and four a cycle. Ours takes about 25, of which 18 add: the tile's look-up, two branches, the test for a carry, and the loop. Its table is twice as large as a plain one.
Rounding reads and clears 16 bytes a value and writes 8. So where the plain loop runs in the cache, 2.5 times is about the roofline itself.

| share of the library's samples, 4x2 | adding | splitting | indices | rounding | polling |
|---|--:|--:|--:|--:|--:|
| mesh 5e6 (before rounding fetched ahead) | 32% | 11% | 7% | 12% | 20% |
| unstructured 5e6 | 46% | 10% | 8% | 2% | 12% |

Adding takes 4.4 ns a write on unstructured. The guess, not tested, is that each line's first touch comes from memory in an order that the processor does not foresee.
Halo 1e5 has 0.3 writes a cell and takes the pool's way. There the sampler is 20% of the samples, rounding 11%, and partitioning 10%.

## Each change by itself

On the busy machine, ns a write.

| change | before | after |
|---|--:|--:|
| splitting with intrinsics, with one pointer for a tile in place of a slice (the compiler left the split scalar); sorted | 5.5 | 2.6 |
| fetching a spread batch's slots in a burst; random, 1; 3 components | 6.9; 29 | 4.6; 10.5 |
| fetching 64 writes ahead within the loop instead; random, 1; 3 | 3.2; 6.8 | 2.5; 6.8 |
| a grid's own box numbered in 32-bit lanes; what it adds to flat indices, sorted | 3.0 | 2.1 |
| a maximum without a branch; sorted | 4.0 | 2.5 |
| a pattern's own values picked straight into the tables; 3 components, sorted | 10.0 | 6.5 |

## What failed

- **Two passes over a batch**, addresses and then additions without a branch: random 4.5 to 3.6, but sorted 2.1 to 2.9. Not kept.
- **Fetching 32 ahead** was slower than the burst for two components or more: 9.5 against 7.4.
- **`select_unpredictable`, and a maximum from the borrow's bits,** both came out as branches. Only a shift count that the compiler cannot see did not.
- **Mapping the tables in a row, for huge pages,** gave them, and no gain that the noise let show.
- **Tables from a quarter of a write a slot on:** halo 1e5 took 3.2 times MPI's time, against 3.8 through the pool in another run. That is within the noise, and
  the tables take twice the block. They now need a write a slot.
- **Only the merger's spare room** left next to none whenever tiles only just fit, as they do in small budgets and with 65,536 slots. So the pool gives up to half of its memory.
  The plan carries the most that any rank holds, since all ranks need the same band.
- **Opening a tile at its 64th write** let 1% of strays use up the room. The count now starts again at intervals.
- **A pattern's doubles as words** turned a NaN with a payload into a huge number. An input with a NaN or an infinity is converted.
- **Reading a value twice**, for its term and for whether it fits, could add garbage if the caller changed it between the two.
- **Keeping widened tables as spares** broke the memory bound by up to 6% with 0.1% of outliers. They are freed.

## Why the merger waits

Entries that leave before the plan may be void, and could not be taken out of a table again. So a merger with such tables adds nothing until the routes are final.
A moved tile's sums go into the lot that closes its sweep. If the pool is full the lot is cut there, and one page that was held back from the start ensures progress.
The plan's sample does not see own writes, so it takes a move for cheaper than it is, by up to two entries a cell.

## Memory is the limit

**A table is zeroed as writes crowd in, and is not cleared when it is rounded. An output of over 2 MiB is written past the cache.** With a rank on each core, a machine gives each about 3 GB/s,
and the bytes decide. For `mesh 5e6`, by calculation, a plain loop moves 106 MB, and we moved about 150: the input's 80, the tables' 10 four times, and the block twice and the output twice. Now it is about 132.

We first took the loop for the limit, and tuned it in a model in C, on 8 cores of a busy Zen 5. Milliseconds for 5e6 writes:

| the model | mesh | unstructured |
|---|--:|--:|
| a plain `+=` | 10.6 | 21.5 |
| our loop | 16.6 | 25.4 |
| each table zeroed at its first write | 13.2 | 16.3 |
| and the input fetched within the loop, not in bursts | 11.7 | 13.8 |
| and indices, splitting and adding in one loop | 10.0 | 12.4 |

We built the first two (*Zero a table as own writes reach it, and fetch the input meanwhile*), and raced them with less fetching of slots. **On 32 quiet Zen 3 cores that was slower:**
`8x4 mesh` took 73 to 78 ms for 61 to 71, and `unstructured` 99 to 118 for 94 to 103. So the model ran there too, in three runs that were spoilt: the cores waited 13 to 19 s of 300 for their host.
On mesh, no loop of 24 differed clearly from the plain one's 41 to 45 ms. All of our excess came after it:

| the model, rounding and copying out, 32 threads | 1e6 values in cold tables | 3e5 through one warm table |
|---|--:|--:|
| as it was | 27-33 | 5.1-6.8 |
| the output past the cache | 21-28 | 3.1, 3.3, 6.7 |
| and the block too (not built: a stored round reads it again at once) | 20-27 | 3.2-3.5 |
| and no clearing | 15-19 | |

The fetching within the loop came out again. With what stays, on 32 quiet Zen 3 cores, in two runs each (a third pair was spoilt):

| bare, ms | MPI | before | after |
|---|--:|--:|--:|
| `8x4 mesh 5e6`, 9 steps | 34-37 | 70, 76 | 78, 72 |
| `8x4 unstructured 5e6`, 9 steps | 45-50 | 104, 101 | 89, 99 |
| `8x2 halo 1e5`, which also [needs no plan](counts-beside-entries.md#the-other-changes) now (5.5 by itself) | 2.2-3.1 | 9.3, 8.6 | 5.1, 5.2 |
| `8x2 storm 1e5` | 5.7-8.1 | 20.4, 13.0 | 12.5, 12.0 |

**Mesh shows no gain**, and all four miss their bars. Four of the nine steps fill fresh blocks, so that median is about the slowest steady step.
 On one busy Zen 5 core, what stays changes little: 18.2 ms against 18.3 on mesh, and 38 against 40 on unstructured.
A tile's first few writes are only listed, or 1% of strays would zero every table long before its turn.

## Not tried

One address range for all tables, and TwoSum in the block itself for sparse rounds.
