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

## What is left

- A gather still asks again in each lot, and a pattern still sends again.
- Sums that need more than 96 bytes a slot are not held.
- A table is dense. A shoreline with one hot cell in six takes six times the room that its sums need.
