# Reading a committed round in bulk

**Decision.** The caller's thread looks up its own cells, and radix-partitions the others by owner. The engine only copies plain words, for one batch
while the caller makes the next. A holder finds the plain stretches of its block once for each request, and prefetches. Questions, hedging and the limit of two for each holder are as they were.

Processor time for a cell, in ns, on `4x2 0 W 5e6 8e6`. Each row adds to the one above.

| option | calm | halo |
|---|--:|--:|
| A search for each cell's owner and for its span, varints, and one batch at a time | 167 | 100 |
| A counting sort on the caller's thread, own cells in place, plain words, two batches | 40 | 21 |
| Prefetching 48 values ahead, and no branch on whose a cell is | 33 | 10 |
| **One run for each owner, filled in one pass; 4 bytes a cell to find the way back** | 28 | 8 |
| `mpi-direct`: one `MPI_Alltoallv` each way, which spins while it waits | 27 | 10 |

```sh
TASK=gather bench/run 8x4 0 calm 5e6 3.2e7 5 coscatter-read mpi-direct
```

## The problem

Codes that were ported read their field back with `read`, which took 4 to 7 times as long as their own request and reply. It had been written for a few cells. We aimed to be as fast as plain MPI.

## Where it stands

**It is as fast as MPI only for mostly local reads.** Three runs of `8x4 0 W 5e6 3.2e7 3` at f96abfc, on [a quiet machine](figures-of-0.1.md#gathers-and-patterns). Seconds and processor times are the medians of the runs.

| | times as fast, each run | `read`, s | `mpi-direct`, s | ns a cell, `read` and MPI |
|---|--:|--:|--:|---|
| calm | **0.74**, **0.71**, **0.72** | 0.47 | 0.34 | 75, 62 |
| storm | **0.92**, **0.84**, **0.94** | 0.63 | 0.57 | 68, 91 |
| zipf | **0.94**, **0.87**, **0.85** | 1.23 | 1.12 | 55, 177 |
| halo | 1.06, 1.07, 1.18 | 0.16 | 0.18 | 25, 30 |

We had blamed the gap on a busy machine, but on calm it is as wide on a quiet one. A likely cause, not tested: the memory bound makes 24 batches of these 5e6 cells, and each waits for its slowest owner, where MPI waits three times in all.
For that, a rank grew by 49 MB on zipf, and MPI's hot owner by 1,427. A hot owner still answers everyone by itself; spreading that is what a gather is for.

## Wrong guesses

- **"The searches and the varints are the cost."** They were three quarters. With them gone, one load took three quarters of the caller's own time: the miss on the block, in a loop whose branch
  and stores kept the processor from running ahead.
- **"A counting sort is the cheap way to group."** It kept 28 bytes a cell, in batches that had long left the cache. Smaller batches would mean messages too short for TCP.

## Left as it is

A block that is too sparse for a dense array is still searched for each value. Equal cells were asked for as often as they occur, [until later](repeats-in-a-read.md).
