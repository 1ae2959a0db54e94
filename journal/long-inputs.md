# Long inputs: a host holds its sums from lot to lot

**Decision.** A source that streams takes only half of its pool. The aggregator gets the other half for tables, in which it holds the sums of the busiest buckets until no source can add to them.

An input of over six pools streams, and so does an accumulation of over one. Each lot was merged alone, so ten times the writes into the same cells sent 64 times the bytes.

| option | verdict |
|---|---|
| More passes | Each reads the whole input, so the time grows with its square. An accumulation can't be read again. |
| Tables at each source | Not built. Every rank would hold every hot cell, which is eight times the memory on a host of eight. |
| Merged runs in place of tables, added again with each lot | Not built. It is a sixth of the memory for a shoreline, but costs 30 ms a host for each lot (calculated), and lots that are out of step multiply that by eight. |
| A stage that combines whole tiles before the plan cuts them | Not built. It would also spare the cut, but needs a second round of lending and counting. |
| **Tables at the aggregator, as a cache by bucket** | It needs no new message: a record already says for how many entries it stands. |

## The rules

- **The room** is the back half of the pool, given to the kernel when the first streamed lot comes. A rank with few writes gives up its own back half for its neighbours' sums.
  Arrays know their size before they take a page. Writes on demand are counted by their first pass, and then retreat to the front. An accumulation begins in the front, unless the last one fitted the whole pool and not its half.
- **Who stays.** While there is room, any streamed bucket. Then a bucket takes the place of the table with the fewest entries for its size, if it has twice as many in one lot.
  A threshold from the mean density was the first idea. It guarantees the fit only at 83 times the mean for ten times Tidewater, whose shore has 64.
- **On fast links** sums are held only if the plan moves ranges, or counts three writes or more for each distinct cell of a host. A round with [zones](two-partitions.md) needs that half for its far ends.
- **Lots go in step.** A streamed lot waits until all the host's sources have one, or until its source lends another or lacks pages.

## Figures

`bench/throttled 3x2 200 calm --cells 3e6`, on a quiet machine, one job each:

| writes a rank | before: seconds; MB on a link | now |
|---|--:|--:|
| 4e7, in passes | 1.22; 24 | 1.21; 24 |
| 2e8, streamed | 23.9; 583 | **2.7; 25** |

## What failed

- **Taking the front by a callback's guess.** A guess that was far too high then had an input read twice that fitted the pool.
- **The guess that fewer bytes would make fast links faster by themselves.** On `2x4 0 calm --writes 4e7 --cells 1.2e7`, a link's bytes fell from 774 MB to 89, and the step stayed at 0.9 to 1.0 s on a busy machine.
  Additions took 7.5 ns, against 3 in a table that stays in the cache. [Reading each table in order first](two-partitions.md#each-change) then took the step from 0.81 s to 0.69.
- **Holding sums in place of passes on fast links.** On a quiet machine, `4x8 0 W --writes 4e7 --cells 3.125e7` then took 1.6 to 1.7 s for calm, and 1.6 to 1.8 for storm. Streaming without it took 1.8 to 1.9 and 1.6 to 1.7, and the slow way's passes 1.2 to 1.6.
  A lot has 19,000 entries for a table of 8,192 lines, so each write moves 55 bytes of table, where four more readings move 48 in order. Up to six pools of writes that repeat all over now take passes on any link.

## Gathers, patterns and wide sums

**A gather's aggregator holds the fetched values of each part, packed in the order of their slots, in the back half of the pool** (`gather/held.rs`, `source/stash.rs`). It asks only for the slots that it lacks.

| option | verdict |
|---|---|
| Mark all indices in one reading, fetch a replica, and look each index up in a second | Not built. It needs no partition, but every rank would hold all that it reads, where a host now holds it once. |
| A dense table for each part, as an intermediate has | Not built. One cell in sixteen would take sixteen times the room. |
| Packed values on the heap, for which the pool gives up its pages | Not built. What malloc keeps would lie beside the next round's whole pool. |
| **Packed values in the pool's own pages** | A request copies what is held of its part, and writes it back if it has grown. |

A part cannot show in one lot how often it will be read again, and under a cyclic order the least recently used is the worst one to drop. But the share of a lot's reads that repeat a cell is
within twice that chance, if reads are independent. So a wish says how many reads it stands for, and a part takes the place of one whose share is under half of its own.

A pattern takes its tiles in order, so only a sweep that exceeds a lot was sent again, about once for each rank of the host. Such a pattern now takes the front half too. Sums too wide for a combining table are held in a merger's.

Three hosts of two ranks on four busy cores, at 200 Mbit/s, with 375,000 cells and a budget of 32 MiB, through Python. Seconds of the better of two rounds, and MB on the busiest link:

| values a rank | 5e6 | 2e7 | 5e7 |
|---|--:|--:|--:|
| gather, before | 0.39; 1.6 | 4.2; 87 | 11.7; 216 |
| now | 0.40; 1.6 | 1.2; 1.7 | **2.2; 1.7** |
| a pattern's gather, before | 0.21; 1.5 | 0.85; 4.0 | 1.9; 4.2 |
| now | 0.20; 1.5 | 0.78; 1.5 | 2.2; 1.6 |
| a pattern's scatter, before | 0.22; 1.9 | 0.84; 4.5 | 1.9; 4.6 |
| now | 0.22; 1.9 | 0.88; 2.0 | 1.9; 2.0 |
| a scatter over 800 binades, before | 1.4; 28 | 7.8; 176 | 19.9; 440 |
| now | 1.4; 28 | 3.0; 33 | **5.8; 33** |

The patterns' time was the cores', so here they gain only bytes.

## What is left

- A table of sums is dense. A shoreline with one hot cell in six takes six times the room that its sums need, and a tile of the widest sums takes 9 MB.
- A gather holds nothing on a fast link. Nor does a rank whose own input takes between a sixteenth of its pool and six pools, unless that must stream.
- Thin buckets are merged in each lot, but not held. Hashed keys beyond six pools, or in a long accumulation, cross the link once for each lot.
