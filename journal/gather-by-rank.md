# A gather finds its values by rank, and takes the gateways

**Decision.** Sets of slots stay, as in [gather](gather.md). Nobody spreads an answer into a table any more: a slot's rank in the bitmap is its place in the answer.
A tile whose list of slots is shorter than its bitmap is not made distinct at all, unless a slow link repays that. Requests take a scatter's connections.

| option | outcome |
|---|---|
| **ranks in place of tables** | listing, picking and spreading fell from 5.9 ns an index to 3.3 |
| **a copy of the answer before it is read** | 2.9 ns to 2.0 in the loop that reads it. A burst of prefetches gained nothing |
| **picking from the bitmap, with no list** | 3.7 ns to 3.2 |
| **short lists as they lie** | 793 ns to 497 at 20 indices a tile, and 77 to 68 at 650 |
| **gateways** | from 33 hosts on, fewer connections: one for each pair of hosts of two ranks. Counted, not timed |
| no sets on any fast link | not built. At `8x4 calm` twice the bytes would cross TCP, and an owner would read its block four times as often: about what the sets now cost (calculated) |
| two walks over the indices, with 2 bytes staged for each | not built. It would save 2 to 4 ns of 28 (calculated), and needs a source of its own, with windows, patterns and vast arrays |
| the aggregator writes into its neighbours' pages | not built. It would save about 6 ns, but a paused rank could wake and spoil a later round |
| a window of 30K to 100K slots, to stay in the cache | 10 to 30% slower than 400K with 32 ranks, and no quicker with 8 |

Unless it says otherwise, times are from a busy Zen 5 with AVX2, on which equal runs differed by a third, through C, and bare.

## Where the time goes

`calm`, 5e6 indices a rank into 3.2e7 cells. With 32 ranks on 8 cores, a rank took 36 ns an index before, and 28 after if its link counted as fast.
It often did not: a gather sends under 5 bytes an index, which looked like a slow link, and coding then cost 4 ns or more. A profile of `4x2`, afterwards:

| stage | ns | bytes to or from memory (calculated) |
|---|--:|--:|
| read, sample, locate | 1.7 | 8 |
| partition | 2.6 | 10 |
| mark | 0.9 | 10 |
| list and pick, at owner and aggregator | 3.7 | 25 |
| copies and checksums, through TCP and rings | 2.7 | up to 70 |
| kernel, without fresh pages | 4 | |
| values over entries | 2.0 | 20 |
| fill the output | 2.3 | 26 |
| waiting | 3.3 | |

No stage has over a sixth, and those of the source run at about the 0.1 ns a byte that memory gave a core here. The roofline is about 7 ns: 8 bytes of index, 8 of output,
a 2-byte slot and a value each written and read once, the owner's reading, and TCP. Only the two walks and the shared pages together would come near it.

## Against MPI

Times as fast as mpi-direct. The aim was 1.3 for calm, and 2 for storm and zipf, at `8x4`. **It is missed there.**

| | calm | storm | zipf | halo |
|---|--:|--:|--:|--:|
| busy Zen 5, `4x2 0 W 5e6 8e6 5`, one race each: the release | 0.88 | 1.15 | 1.82 | 1.05 |
| the same races: now, with the cheaper passes and thin LTO | 1.52 | 2.07 | 3.31 | 1.50 |
| quiet Zen 3, `8x4 0 W 5e6 3.2e7 3`, before those passes and the picking from bitmaps, with the link held to be fast | 0.84, 0.91 | 1.64 | | |

For zipf mpi-combine was the better rival before, and it did not run. One rank's stages on the Zen 3, in ms for 5e6 indices. The host was disturbed, the more so with 32 ranks:

| ranks | pass | ask | answer | messages, with the aggregator's picking | values over entries | fill | whole round |
|---|--:|--:|--:|--:|--:|--:|--:|
| 8 | 39 | 14 | 25 | 25 | 28 | 26 | 240 |
| 32 | 50 | 22 | 31 | 38 | 36 | 43 | 540 |

So each stage takes about three times as long there, and MPI's loops under twice. Those stages alone are 44 ns an index, where the aim allows 54 in all.
Windows from 130K slots to all, quanta of 16K, a shorter backlog, and copies without `rep movsb` all stayed within the noise of that run.
A second partition into tiles of 16K places, in place of the runs, doubled that stage. In a small C program, filling a buffer and streaming it to the output gained nothing.

## Gateways

The asker's aggregator is now the scatter's gateway. The far end answers for itself first, and hands on the rest, for 256 KiB of answers at a time.
What it hands on never waits behind anything that is handed on, so two neighbours can't wait for each other. An intermediate still asks its owner directly.

## Wrong guesses

- **That sets were most of the cost.** They were a sixth.
- **That 600 prefetches in a row would bring an answer into the cache.** The loads still took 1.7 ns an index. Presumably the processor drops what it has no room for.

## A second look, on the quiet Zen 3

`8x4 0 calm 5e6 3.2e7` took 363 ms beside mpi-direct's 346, in one race: **still behind**. A profile of ten rounds had 59 ns an index, against the roofline of 7:

| waiting | fill the output | three other vector loops | checksums | kernel | the rest |
|--:|--:|--:|--:|--:|--:|
| 10.8 | 8.0 | 13.7 | 2.8 | 5.7 | 18 |

Filling moves 26 bytes an index, so 32 ranks then move 100 GB/s (calculated). We take memory to be the limit, and did not measure its rate.
On the busy Zen 5, `4x2 0 W 5e6 8e6 9`, in ns an index:

| | times as fast as mpi-direct | read | partition | mark | pick | values over entries | fill | copies, checksums | waiting | kernel |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| storm | 2.0 | 2.3 | 2.3 | 0.9 | 1.3 | 1.9 | 2.3 | 1.5 | 4.5 | 7.6 |
| zipf | 3.2 | 2.1 | 2.6 | 0.9 | 1.0 | 1.9 | 1.4 | 1.0 | 4.3 | 7.6 |

Two changes were built and removed: *Pick a gather's values straight into their messages* and *Write a large gather's output past the cache*.
With 32 ranks on 8 busy cores they took 37.6 ns an index together, against an earlier build's 38.0, in one race. **They never ran on the quiet machine**, for which they were meant.
