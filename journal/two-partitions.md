# Two partitions on fast links

**Decision.** On fast links, a round with over 1,024 tiles and open tables is partitioned twice. A source reads its input once, into one partition for each *zone*: up to 256 tiles behind one connection.
The far end partitions each message by tile while it is in the cache, and lends those pages to the mergers of its host.

Tidewater has 30,720 tiles. One partition into so many left the cache, took two to four readings, and sent most writes through a forwarder's rings.

| question | chosen | others | why |
|---|---|---|---|
| By what does a source partition? | the ranks that share a connection | by merger, added as it comes | In a trial in C the two were level on an AMD with AVX-512 (15 to 18 ns), but on a Xeon this took 43 for 24. By merger also needs a connection or a ring for each. |
| Who sends? | the gateway, from lent pages | each rank, to each host | That is 2,040 connections a host. The gateway's copy costs 1.3 ns, most of which is the reading that a checksum needs anyway. |
| What is an entry? | 11 bytes, 29 to a *bundle* of 320 | 12 bytes; columns | A bundle takes the room of a buffer of entries, so pages, spans and records carry it unchanged. Columns would touch three lines a write. |
| Where do the far end's pages lie? | in the back half of the pool | in one pool with the source's | Sources that wait for credit could take all pages, and far ends that wait for pages hold the credit. Each rank says in the survey whether it can spare the half. |
| How does it end? | bundles count as entries of the last sweep, for their far end | a step of their own in the tally | A source doesn't know their sweeps or mergers. Mergers wait for each far end's last list. |
| And hot cells? | a zone with moves, or 15% over its share, is partitioned by tile at its source | dealing them over all ranks uncombined | The plan balances combined entries, and one cell can't be dealt. Those lots take the older way, with its cuts and combining. |

Little could be deleted. Rounds with few tiles are best partitioned once, and patterns, callbacks and blocks that can't stay open have no zones.

## Figures

FIGURES

## Each change

The mirror's steps in ns a write, on a busy machine, so only neighbours compare.

| change | calm | storm |
|---|---|---|
| Two partitions, with mergers that add each lot as it comes | 55 to 31 | 55 to 40 |
| A far end's lot waits for those of the others, so a table is fetched once for all eight | 34 to 39, and then 25 to 28 | |
| A zone is found by a multiplication and a table of owners, not a table of tiles | 26 to 27, and then 23 to 25; the reverse in one pair of three | |
| A narrow bucket is combined in a table of its own size, not sorted or in a tile's | | 36 to 33 |
| A cold table is read in order before a lot is added | additions 21% of the profile, and then 12% and 4.6% for the reading | |

The last is against the trial's finding on a Xeon. A slot is fetched 48 entries ahead, which is 50 ns once most of the table has come, and so less than one miss takes.

## What failed

- **Sending without a copy**, in a loop of 112 kB messages over loopback between cores. Processor time in ns a byte, for both ends:

  | | `write` | `vmsplice` | `sendfile` from the pool |
  |---|--:|--:|--:|
  | AMD with AVX2, 8 threads | 0.80 | 0.97 | 0.53 |
  | the same, 32 threads | 1.33 | 1.18 | 0.78 |
  | AMD with AVX-512, 8 threads, busy | 0.60 | 0.57 | 0.73 |

  Pinning a payload gains nothing. `sendfile` might save 5 ns of 44 on a full machine, but a frame would have to be a list of pages that stay lent until it is acknowledged. Not built.
- **Buffers for the slow way's 7,680 partitions**, with or without fetching their lines ahead. Partitioning took 18% of the mirror's time for 15%. With the pool in small pages all three took 20%.
