# What storing costs on a fast link

**Decision: nothing changes.** Stored rounds were below twice MPI's speed when this was written. Storing is the smaller part of that gap: bare calm misses its bar too.

| option | outcome |
|---|---|
| **a piece is encoded once, for both holders** | kept |
| **gathered writes into files that are used again** | kept: [write-back](write-back.md) |
| pieces as plain values | not built. It would save at most the 0.5 ns of encoding, and needs another stored form |
| a new table is written before it is added to, for half the page faults | *Fault in a new table by writing to it*, removed. It was timed only together with other changes: 71 ms against 77, in one race |

`bench/run 4x2 0 W 5e6 8e6` on a busy Zen 5 with AVX2 and stores in memory, in ns a write. Storm and zipf are of a later build than calm. The kernel's time includes the first rounds' fresh pages.

| | read, partition | add | encode pieces | copies, checksums | waiting | kernel | all | times as fast as mpi-direct |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| calm | 4.7 | 2.1 | 0.5 | 2.0 | 3.4 | 9.6 | 27 | |
| storm | 4.9 | 1.9 | 0.4 | 1.8 | 3.9 | 15 | 33 | 1.6 |
| zipf | 4.5 | 1.7 | 0.5 | 1.0 | 4.8 | 11 | 34 | 2.2 |

The roofline is 5.9 ns (calculated): 1.8 for the passes, 1.7 to add, round and encode, 0.5 for copies and 1.9 in the kernel. In calm the store's own thread took 2.1 of the 27.
On the quiet Zen 3, stored `8x4 0 calm 5e6 3.2e7` took 325 ms. Of 44 ns in its profile, waiting had 8.3, the kernel 8.6, the largest vector loop 5.1, adding 4.8 and checksums 2.7.

## Blocks that are a fourteenth full

Bare `4x2 0 storm 1e6 8e7`, into the caller's array, ran at 0.68 times MPI's speed over 12 rounds, and 0.80 over 21. **That is not mended.**
Above a sixteenth a block is dense, so it is written whole and then copied, and its first rounds take fresh pages.
Packing up to a quarter would need four times the memory bound's room for the record of touched values, and was not built.
