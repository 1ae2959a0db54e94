# Hashed keys travel in thin buckets

**Decision.** A source's writes to the nearly empty tiles of one block and sweep form one *thin bucket*. Each takes two entries there, for its word and its offset,
and they cross a fast link as they are, and a slow one as [sorted runs](#sorted-runs-of-keys). The merger sorts them in linear time, and the block keeps them in lists of 64-bit places.

| question | options | chosen, and why |
|---|---|---|
| what travels | a span and a record for each tile, as before; an exchange of its own; **a bucket whose position has its highest bit set** | lending, credit, gateways, relays and the tally serve it unchanged |
| a write's size | gaps in a code, about 13 bytes; **two entries, 20 bytes** | a coarse partition has that form already, so it is rewritten in its own pages. A record of one entry took about 23 |
| hot keys among them | sort at the source; **count tiles by a hash** | a tile with 32 writes goes the usual way, and is combined |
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
Gathers still pay for each tile. So does a block that is written again from memory, after its file was lost.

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

## Sorted runs of keys

There were two slow paths, and a gap between them. A key with under six writes crossed a slow link at 20 bytes a write. A fuller tile paid 1 to 2.5 µs for its span, record and table, and so did every tile of a pattern,
and every tile of an input with between a quarter of a write and 32 writes for each.

**Now a tile with under 32 writes is thin, on any link and from any scatter. For a slow link the host sorts a thin bucket by key, merges it and encodes it** (`flow/keys.rs`, `aggregator/keyed.rs`), in the form of a finished piece.
The merger's lists use the same code.

| option | verdict |
|---|---|
| Runs of a fixed number of keys, whatever range they cover, in place of buckets | Not built. Lending, credit, the tally and the plan all go by sweep and merger, so a run would be cut at just the edges of a thin bucket. |
| Sort, merge and encode at the source too | Not built. Its pages are read in place, so it would save no bytes, and the host must sort again. A key with 32 writes is combined with its tile. |
| Thin buckets in a pattern's order, with an offset for each value | Not built. It would take 12 bytes a key in place of 28, but gathers and a rank's own tables need the order by tile. |
| **Thin buckets as the container, and runs of keys within it** | Patterns fill them as they replay. |

Three hosts of two ranks on four busy cores, through Python, one job each:

| | before | now |
|---|--:|--:|
| 4e6 writes a rank to 1e6 keys in 1e15 cells, at 200 Mbit/s: seconds; MB a rank | 3.69; 42.6 | 0.91; 6.3 |
| the same keys, numbered from 0 | 0.37; 2.5 | 0.39; 2.5 |
| a pattern of 5e5 keys on fast links, over the plain call | 15.8 | 1.0 |
| 1e6 writes into 1.5e9, 3e9, 6e9 and 1.2e10 cells: ns a write | 327, 508, 839, 265 | 323, 310, 254, 251 |

The first pattern with thin buckets was still 1.4 to 1.8 times the plain call. A map from tiles to buckets took 13% of the profile, and the loop for long stretches 28%, since each value missed the cache alone.
A list by owner, and a loop of its own that fetches ahead, removed that. They were not timed apart.

A receipt for a moved range counts two entries for each write in the merger's lists, and the writes that were merged away go with any earlier receipt. So a record must never have more words than it counts writes.
An exact sum can have more, and such a run goes as it is.

A gather still pays for each tile, and a pattern's keys cross the link in every round.
