# Hashed keys travel in thin buckets

**Decision.** A source's writes to the nearly empty tiles of one block and sweep form one *thin bucket*. Each takes two entries there, for its word and its offset,
and they go to the merger as they are. The merger sorts them in linear time, and the block keeps them in lists of 64-bit places.

| question | options | chosen, and why |
|---|---|---|
| what travels | a span and a record for each tile, as before; an exchange of its own; **a bucket whose position has its highest bit set** | lending, credit, gateways, relays and the tally serve it unchanged |
| a write's size | gaps in a code, about 13 bytes; **two entries, 20 bytes** | a coarse partition has that form already, so it is rewritten in its own pages. A record of one entry took about 23 |
| hot keys among them | sort at the source; **count tiles by a hash** | a tile with 32 writes, or 6 on a slow link, goes the usual way, and is combined |
| ranges that the plan moves | their writes go to the usual buckets; **a thin bucket for each range** | the first was built first, and left skewed keys as slow as ever |
| the merger's sort | leaves of 512, by comparing; **leaves of up to 32K, by buckets** | the refiner needs the same sort, so it is written once |
| in the block | a node of a tree for each key; **256 places to a span** | 18 bytes a key |

## The problem

Every unit of the data path was a tile of 2^16 values. Two million keys in 2^62 cells lie 2^41 apart, so each had a span, a turn in an inbox, a record,
a table, two pieces and a node in the block's tree to itself.

## Figures

Four ranks on two hosts, 2e6 random keys each, bare, through C, with AVX2, on a busy machine. Nanoseconds a write:

| | first round | later ones |
|---|--:|--:|
| before | 1,811 | 1,808 |
| thin buckets, the sort, and places in the block | 203 | 128 |
| coarse partitions of 4,096 writes, not 1,000, and their pages fetched ahead | 149 | 119 |
| a leaf in lists of 16 KiB, since the heap returns longer ones to the kernel | 171 | 96 |

Each is one run, and equal first rounds differed by half. With 1e6 writes a rank:

| | before | thin buckets at owners | at intermediates too |
|---|--:|--:|--:|
| random keys, stored | 4,889 | 178 | |
| 3e11 cells on 8 ranks, one write in five tiles | 1,320 | 177 | |
| the same with a storm, whose shore the plan moves | 1,305 | 474 | 311 |
| zipf over 1e15 cells: nearly all in one block, which is moved | 2,776 | 2,809 | 346 |
| zipf over 1e9 keys, then hashed | | 390 | 192 |

## What is left

The aim is five times NumPy's `unique`, which takes about 20 ns a key here. Of 106 ns, over eight rounds:

| kernel, mostly fresh pages | two sorts | waiting | refiner | read, sample, locate | partition | merger and table | copies, and the rest |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 33 | 12 | 10 | 8 | 6 | 5 | 9 | 23 |

A first round must touch 20 bytes of pool and 18 of block for each key, where NumPy touches about 30 in huge pages.
Through Python, a job's first round of 2e6 keys took 0.15 to 0.28 s in ten runs, and `unique` 0.02 to 0.14 s. Four met the aim, three of them because NumPy was slow. So it is about six times, and **the aim is missed**.
Gathers and patterns still pay for each tile. So does a block that is written again from memory, after its file was lost.

## Wrong guesses

- **That entries could stand for writes everywhere.** The passes count what is left of the input by the entries that they give up. With two for a write they closed all sweeps half way,
  and the rest was lost. The conservation check can't see that, since it begins after the source. Eight tests did.
- **That any sparse write should be thin.** A small round among many ranks has under one write for each owner, which would then take 20 bytes and still a record.
  So a partition needs two writes and eight tiles for each rank. Reasoned, not raced.
- **That every reader of pieces was known.** One for resized jobs was written at the same time. It took a run's slots for its places, and put values into the wrong cells, until its own test showed that.

## A second look

A first round of the case took these ns a key, by `perf`: sorts 13, the refiner 9, partitioning 7, reading 5, the merger 9, page faults of the heap 18, and the pool's huge pages 7.

| change | gain, on a busy machine |
|---|---|
| thin writes are counted by owner straight into their entries, and short insertions have no branch | none that shows: the sorts fell to 10, and the refiner rose to 12. It waits for memory |
| a block keeps far places and values in pages of up to 4 MiB, and no slots for them | the rest; not timed alone |
| the refiner fetches two pages ahead | none, and dropped |

Together, ten first rounds took 0.13 to 0.33 s, with a median of 0.135. Ten of the build before took 0.16 to 0.23, with a median of 0.17. That build also lacks the day's other work on the source and the engine.
The quickest rank's `unique` took 0.03 s, so it is now about 4.3 times, and one run of the ten missed the aim. **The margin is thin.** Later rounds of counts fell from 69 to 55 ns, and those of float sums rose from 76 to 84.

This virtual machine gives free huge pages back to its host. A job that follows a pause then takes 0.3 s, and NumPy 0.15.
The roofline is the fresh memory: 36 bytes a key, against NumPy's 30, and a second copy of half the keys through a socket. About twice NumPy's time would need the partition to sort by owner in its one pass.
