# Patterns: a permutation for each chunk, and a cache that the survey checks

**Decision.** A pattern is made locally. It holds, for each chunk of 65,536 values, the permutation that partitions them by tile, and the rank's sample.
A round replays that into the usual pages, and all later stages are the usual ones. What depends on other ranks is a cache, under the number of the
last round that used it: the plan, and at both ends of each link a dictionary of the slots that have crossed it.

| question | chosen | others | why |
|---|---|---|---|
| When is it set up? | locally; its first round fills the cache | a collective set-up, as PetscSF has | a rank that restarts alone could not call it, since the others don't |
| The permutation | one of 16 bits for each chunk | one of 32 bits for all values | not built. Each value would fetch a cache line: 64 bytes for 8 (calculated) |
| Repeats | combined in their tile's pages, as without a pattern | one leaf for each distinct cell, as a PetscSF's user has | not built. An exact leaf takes 16 bytes or more, and is hit at random. It is what PETSc wins by on graph |
| | | a segmented sum of each chunk's repeats, on the way into the pages | built and dropped: graph 17.2 ns a write against 17.4, mesh 6.6 against 6.8, which is within the noise |
| Positions | a dictionary, against which the sender checks each record | a fixed order of values for each pair of ranks | what a record holds depends on the values (remainders), the link (merged or not) and timing (streaming) |
| Stale state | one generation in the survey; any doubt empties the cache | a digest of the indices | equal indices say nothing of what a failed round left in the dictionaries |
| Small rounds | set off without a plan, and send positions | wait for the survey | they are paid by the message, and waiting costs a trip down the tree |

## The problem

Codes whose indices never change reuse a PetscSF, which was up to 2.6 times as fast as we were. Each of our rounds read, checked, sampled and located
the same indices, made the same plan, and sent the same slots: 2 bytes of every 10 on a fast link, and about 6 bits of 61 on a slow one.

## Why it cannot be stale

A tag says "the slots at this offset of that list". The aggregator sends it only after comparing the record's real slots with its own copy of the list. So the answer
depends on one thing alone: that the two copies are equal. It does not depend on the indices, the plan or the operation being as they were.

A round takes the cache out of its pattern, and only its commit puts it back, with that round's number. Every record of a committed round has been merged, so both ends have kept
the same. If all ranks then bring the same number, they bring what that round left. Otherwise rank 0 says "forget", and the round after starts afresh. Lists that a round makes
are apart from those that it refers to, because an early rank may get records before it hears what to do with its cache.

The price of a disagreement is one round whose plan lacks the samples of the ranks that thought they needed none. A dictionary that has no room says so
in the next survey, and all ranks then do without. `Bug::StalePattern` makes all generations look alike, and the simulator shows a wrong cell.

## What crosses the links

Bits for each write that leaves its host, all frames counted, in the simulator: sums of doubles, of which a host writes one cell in 32.

| link | hosts | without a pattern | with one: round 1 | later |
|---|---|--:|--:|--:|
| 100 Mbit/s | 4x2 | 61.7 | 61.7 | 55.2 |
| 100 Gbit/s | 2x2 | 80.2 | as on a slow link, until it is measured | under 65 |

A link that turns out to be fast changes the form of its records, and the positions cross once more. The copy of a block keeps its positions, since it is stored as it comes.

## Speed

`TASK=pattern bench/run 8x4 0 W 5e6 3.2e7 3 coscatter-bare petsc` at f96abfc, three times on a quiet machine. The aim was to be no slower than PetscSF.
Seconds and processor times are the medians of the runs; [figures-of-0.1](figures-of-0.1.md#gathers-and-patterns) has the set-up.

| | times as fast, each run | seconds | PetscSF | ns of processor time a write | PetscSF |
|---|--:|--:|--:|--:|--:|
| halo | 1.24, 1.59, 1.41 | 0.122 | 0.172 | 23.5 | 30.2 |
| calm | 1.37, 1.96, 1.84 | 0.235 | 0.415 | 47.9 | 74.9 |
| graph | **0.81**, **0.85**, **0.92** | 0.255 | 0.213 | 46.5 | 35.7 |

On slow links, `64x4 100 graph 4e5 2e7 2`, a stored round was 6.3, 13.1 and 15.2 times as fast as PetscSF, where the aim was 2. It took 1.71, 1.41 and 1.47 floors.

On graph we send under half of PETSc's bytes, which a fast link does not reward. By `perf`, a hot cell is added three times (at the source, the aggregator and the merger), and its tile is searched for repeats and cut
in every round, though the pattern could know the outcome of both.

**A mesh gains nothing.** At `4x2 0 mesh 5e6 8e6`, on a busy machine, a pattern took 6.0 ns a write, a plain scatter 5.4 and PETSc 1.4. A plain scatter adds such sums up as it reads them,
and a pattern sends each write through the pool.

## Summing repeats before they are put

The order moved each cell that a chunk writes three times or more to the front of its stretch, with its picks side by side. A round added those with TwoSum and put two entries, the sum and
its remainder. It put a zero remainder too, so that the positions stayed the same from round to round. A cell that two doubles could not hold got its plain entries. Only float sums were built.

Processor time in ns a write, from `TASK=pattern bench/run 4x2 0 W 5e6 8e6 15`, with both builds by turns in each run, for seeds 1 and 2, on a busy machine. No cell was wrong or inexact in either.

| | without | with the segmented sum | PetscSF |
|---|--:|--:|--:|
| graph | 17.7, 17.0 | 17.4, 17.0 | 12.8, 10.5 |
| mesh | 6.9, 6.7 | 6.9, 6.2 | 1.6, 1.6 |
| calm, which has no repeats | 16.2, 15.2 | 15.8, 15.5 | 18.0, 16.9 |

A third run, under `perf`, had it dearer: 19.5 against 18.1 on graph, and 7.2 against 7.0 on mesh.

- **Graph's repeats lie in different chunks.** Such cells take 18% of a chunk's writes, and summing them saves 10% of its entries. At the bar's 3.2e7 cells that is 8% and 4% (all calculated).
- **On a mesh the work only moves.** By `perf`, the merger's additions fell from 2.1 to 1.5 ns a write, and the replay rose from 1.9 to 2.6. The merger adds four at a time, and a segment is added one by one.
  Sorting by slot also made the pattern about three times as dear to make.

**What any such design could gain.** We ran the unchanged code on inputs with all but two of each rank's writes to a cell left out, as if adding them were free. That left 33% of graph's writes and 25% of mesh's.
For each of the original writes, graph then took 12.0 ns (17.1 whole, and PetscSF 9.5 in that run) and mesh 4.7. Reading and adding the rest would come on top.
So summing at the source can at best bring graph near PetscSF, and never a mesh: most of the cost lies with the distinct cells, after the source.

A table of exact leaves for a rank's 65,536 hottest cells would reach across chunks, and stay in the cache. It would take 37% of graph's writes at the bar (calculated), and few of a mesh's. It was not built.

## Wrong guesses

- **"Pages should be written past the cache, as in the passes."** On 4x2 it changed halo from 53.0 to 53.6 ms and calm from 108 to 106, by turns in one run. It was left out.
- **"The same plan gives the same routes."** Wider values leave a merger less room, and a bucket then stays with its owner. Its aggregator named a list that only the former merger had.
  The 118th seed of `--patterns` failed a round for it. Lists are now kept by merger too.
- **"A plan can be dropped whenever the hosts' weights change."** On a busy machine they changed after the very first round, and the pattern forgot everything. A plan now lasts for 16 rounds at a time.
- **"A float sum has the smallest tiles."** On a host of some forty ranks or more a gather's are smaller. Its lots are then cut once more.

## What is left

- A pattern is made for one number of components. Complex values and pairs in the bindings therefore make a second one, when they first come.
- An intermediate of a gather asks its owner in an order that depends on timing, so those requests keep their positions.
- There is no `begin` for a pattern, and Fortran's gather checks only the size of its block, not the box's shape.
