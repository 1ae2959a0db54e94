# The second data path: tiles, shared pages and counts

**Decision.** A source partitions its writes once, by *tile*, into pages of shared memory. The aggregator or merger reads them
in place. An entry is ten bytes, a slot beside its value, in a page, on a fast link and at the accumulator alike. Partitioning
needs no plan, so it is also the check and the sample. Counts over the tree end the exchange.
The first path was removed in e32856d; its last commit is 841e17a.

| question | chosen | others | why |
|---|---|---|---|
| What is partitioned by? | a tile of one block, whatever the plan | the plan's lots (first path); tiles of the whole array | no look-up for a write, and no waiting for the plan. Tiles of the whole array would straddle owners |
| The entry | slot and value side by side | 32 slots, then 32 values | any run of entries is a slice of bytes, so cuts and short messages need no padding. Not built |
| The slot | always 16 bits | 32 or 64 bits for huge blocks | one format and one accumulator. The price is some 100 bytes a touched tile. Not built |
| Sending a page | one copy, into a message | `writev` from the page | a frame that is resent after its round has failed would find other bytes under its checksum, and jam its channel. The copy is 11% of an engine's time on a fast link |
| Large inputs | up to six passes, then streaming | either alone | the same time at full size, where streaming sends 5% more bytes: [partitioning](partitioning.md) |
| Hot ranges | cut by the source, in its own pages | cut by the aggregator | each part then has its own aggregator, and a count that is known before it is sent |
| Ending | counts with a watermark | empty messages; NBX | [ending-an-exchange](ending-an-exchange.md) |
| Many small messages | gathered by receiver while they wait | gates (first path) | one mechanism and one copy fewer. Not raced against each other on many hosts |

[docs/performance.md](../docs/performance.md) has today's figures against the bars, misses included.

## The problem

We beat MPI only where links were slow. A write cost 25 to 60 ns, on real machines the cores set the pace, and on fast links
plain MPI won 8 of 11 workloads. A cold remote write was moved or re-encoded 14 times. Three rounds of tuning had not changed that,
and a throwaway program did a whole exact round in 7 to 14 ns. So the path was replaced.

A remote write on a fast link is now moved into a write-combining buffer, a page, a message, the two socket buffers, the
receiver's buffer and the table.

## What a write costs

Nanoseconds of one rank, at `4x2 0 calm 5e6 8e6`, bare, from `perf` on a virtual machine of 8 shared cores. *Before* is from the
design notes, for 1e7 writes on a quieter machine, where the whole took 27; on this one the first path took 33.
*After* is the new path before any tuning. [Partitioning](partitioning.md) has the stages at full size, and later figures.

| stage | before | after | the throwaway program, beside it |
|---|--:|--:|--:|
| check, sample and partition | 6.6 | 5.3 | 2.8, with 32-bit indices |
| add and round | 4.5 | 6.3 | 1.9 |
| copies and checksums, without the kernel's | 2.6 | 3.8 | 1.9 |
| the kernel, the event loop and waiting | 9.3 | 9.0 | 4.1 |
| all | 27 (33 here) | 24 | 11 |

Half of the adding was spent on loads from the table, which the copies between two messages had pushed out of the cache.
Median seconds of 12 or 14 steps, one run each; the first row moved between 0.110 and 0.127 from run to run:

| change | seconds | |
|---|--:|---|
| none: 6 MB of credit for each sender, 1 MB waiting for the link | 0.113 | |
| 2 MB of credit, 256 KB waiting, and a quarter of the aggregator's quantum | 0.102, 0.105 | the first two were kept |
| and the table's pairs fetched 32 or 64 writes ahead | 0.096, 0.095 | kept, at 40 |
| in place of that, add a sweep only when all of it has come | 0.111 | its entries have then left the cache |
| both | 0.099 | |
| tiles of 16K with the fetching; with the waiting | 0.097; 0.093 | within the noise, and more partitions |
| tiles of 8K | 0.103 | |

**Not built:** sums in two integer limbs, which took 1.8 ns in the throwaway program where pairs of doubles took 2.5.

## Exact sums within the budget, for any input

A slot can take 332 bytes, so a merger can't hold a whole block's tables for all values. Passes need only a sweep's, but their
time grows with the square of the input. Streaming needs many sweeps open at once.

| option | |
|---|---|
| Open all, and begin again with fewer if memory runs out | some ranks may have stored and voted by then |
| Judge the values from a sample | a rare input would fail its round |
| Always allow for the worst | up to 20 passes, even for plain masses |
| **The first pass finds the least and greatest exponent, and the plan carries them** | two vector instructions for eight writes. Masses need 60 bytes a slot, so a *band* of several sweeps is open |

Credit can't deadlock, by induction on the oldest open sweep of the whole job. An aggregator makes records in the order of their
sweeps, so what that sweep lacks is behind nothing. Streamed records break the order, but only within a band, bands begin at
the same sweeps everywhere, and a merger takes them at once. 6,000 random jobs with lagging ranks and links did not jam.

## Wrong guesses

- **"A link is fast until it is seen to be slow."** That spared short rounds the encoding, but a job's first round then had a link
  skew of 1.59 and a merger skew of 2.44, since the plan balances merged entries. Now only a round without a plan assumes it.
- **"The aggregator may run as far ahead as its outbox allows."** With 256 ranks on 32 cores, those that encoded everything first took
  the cores from those that had not started their links: 1.25 times the floor, against 1.17. The first path had learnt this already.
- **"Moved ranges need not be cut over all sweeps."** We calculated an imbalance of 3% for Tidewater, and forgot wide hot spots, which took
  1.56 times their floor. The planner now deals each part of the round alike: see [pacing](pacing.md).
- **"Which reader gets which page does not matter."** Every rank then mapped all of its neighbours' pools: see [shared-pages](shared-pages.md).
- **"It will be smaller."** Without tests, `exchange`, `plan` and `combine` had 7,547 lines, and now have about 10,200. The exchange grew from 3,500
  to 4,050 with relays, counts and streaming. `combine` doubled, with sparse blocks, limbs for wide values and vector code.

## What is left

- By reading, and not seen: stored results on their way could take four blocks where the memory bound counts three. [That has been fixed since.](bug-results-in-transit.md)
- Tiles are numbered as if all blocks were the largest. Very uneven blocks on many ranks are therefore sorted, which is slower.
