# Two partitions on fast links

**Decision.** On fast links, a round with open tables is partitioned twice if it has over 1,024 tiles, or over 3,072 if its inputs fit the pool. A source reads its input once, into one partition for each *zone*: up to 256 tiles behind one connection.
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

On a quiet AMD machine with AVX2, three runs of each build in turn. **The mirror's calm nearly meets its bar, and nothing else does.** Before is 3b2e110e, whose fast way was that of 05218b91.

| | before | now | bar |
|---|---|---|--:|
| the mirror, calm: ns a write | 30, 35, 43 | 18, 19, 21 | half; it is 0.55 |
| storm | 37, 37, 39 | 29, 29, 32 | half; it is 0.78 |
| calm and storm over the roofline of 4.8 ns | 7.3; 7.7 | 4.0; 6.0 | 3 |
| the mirror with `LINK=slow` | 33, 40, 38 | 35, 39, 41 | |
| `4x8 0 calm --writes 4e7 --cells 3.125e7`, later steps, s | 1.45, 1.76, 1.66 | 1.41, 1.36, 1.25 | 0.6 times; it is 0.82 |
| storm | 1.63, 1.61, 1.47 | 1.57, 1.58, 1.57 | 0.6 times; it is 0.98 |
| `bench/run 8x4 0 calm 5e6 3.2e7`, bare, times as fast as the best MPI | 1.43, 1.61, 1.63 | 1.55, 1.76, 1.50 | 2.2 |
| stored | 1.11, 1.27, 1.34 | 1.22, 1.29, 1.17 | 1.7 |
| storm, bare | 1.95, 2.74, 2.38 | 1.90, 2.33, 2.05 | 3 |
| stored | 1.68, 1.85, 1.81 | 1.51, 1.95, 1.70 | 2.5 |

4x8 and 8x4 have under 1,024 tiles, and so no zones. 4x8 ran in a later race, and gains by [taking passes and combining](long-inputs.md#what-failed). Its first steps are within 1.2 times the later ones.
The first of its calm jobs before took the slow way by its own verdict, and waited 15 core-seconds for the machine's host; the second race against MPI waited 16.
The bare storm on 8x4 was 3 to 18% slower in all three races against MPI. In the later race it was not: 0.197, 0.189 and 0.187 s, for 0.200, 0.190 and 0.207.
The roofline reads 12 bytes, writes 10, sends 10 over loopback and adds once, with eight cores busy.

An earlier build, without the last two changes below, ran in another state of that machine: the mirror's calm took 29, 28 and 25 ns for 60, 39 and 37, and its storm 41, 32 and 33 for 53, 43 and 47. The trial in C took 18, 14 and 14.
Whole jobs of `16x2 0 W --writes 2e7 --cells 2e8`, with 3,072 tiles, took 0.86 to 0.96 times as long.

```sh
WORKLOAD=calm cargo test --release -p coscatter-data --lib report_mirrored_host -- --ignored --nocapture
```

### What stands in the way

| the mirror's calm, on a busy machine | ns a write | |
|---|--:|---|
| scan, read and widen | 2.4 | The trial has no plan, and reads within its partition's loop. |
| first partition | 3.9 | 0.6 of it finds the zone. |
| second partition | 2.9 | As in the trial. The two alone are more than the roofline. |
| copy and checksums | 1.9 | |
| TCP | 3.3 | |
| reading tables, and adding | 3.5 | |
| pages, lists and the rest | 3.3 | |

A storm's hot writes are partitioned twice, cut by the plan, combined once for each lot and encoded, which makes them twice as dear as cold ones. By the mirror's bytes, a host also sends about four times the hot entries that the plan expects, where it was eight.
Combining whole tiles within the host, and holding their sums, would mend both, but zones leave no half of the pool for that.

With all 32 cores busy, memory gives 0.29 ns a byte and the roofline is 11.6 ns. 8x4 takes about 44, of which loopback TCP between cores is about 12, and waiting 6.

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

- **Zones from 1,024 tiles on, for any input.** With 1,240 tiles and inputs that fit the pool, `10x2 0 calm --writes 8e6 --cells 4e7` took 0.51 to 0.60 s for 0.39 to 0.45, on a busy machine. With long inputs the mirror gains from 1,920 tiles on, the fewest tried.
- **Sending without a copy**, in a loop of 112 kB messages over loopback between cores. Processor time in ns a byte, for both ends:

  | | `write` | `vmsplice` | `sendfile` from the pool |
  |---|--:|--:|--:|
  | AMD with AVX2, 8 threads | 0.80 | 0.97 | 0.53 |
  | the same, 32 threads | 1.33 | 1.18 | 0.78 |
  | AMD with AVX-512, 8 threads, busy | 0.60 | 0.57 | 0.73 |

  Pinning a payload gains nothing. `sendfile` might save 5 ns of 44 on a full machine, but a frame would have to be a list of pages that stay lent until it is acknowledged. Not built.
- **Buffers for the slow way's 7,680 partitions**, with or without fetching their lines ahead. Partitioning took 18% of the mirror's time for 15%. With the pool in small pages all three took 20%.
