# Fresh pages

**A rank frees a table or a buffer only when another needs its room, and never unmaps a view.** So a steady job's pages stay. It still takes
fresh ones whenever a queue is longer than ever before, so the aim of none after the second round is **missed**: the median round takes under 1% of the first's.

| option | verdict |
|---|---|
| Keep spares up to a fixed slack, and unmap views beyond one pool | Until 9d468ed. A moving hot spot made several-pass rounds take up to two fifths of the first round's faults again. |
| **Keep all until the room is needed** | Built. The bound is unchanged, since what is kept was once in use within its share. |
| Touch every share in the first round | Weighed. It alone would give exactly none, but the first round is the dear one, and most jobs never need their tables for a whole band. |
| `mallopt`, to stop malloc from trimming | No: [the heap is the program's](callers-process.md). |

## What took the faults

`perf record -e page-faults` on `cargo test -p coscatter --test end_to_end fresh_pages`: two hosts of four ranks, huge pages off, a hot spot that moves.
With 3e6 writes, blocks of 2e6 cells and a budget of 32 MiB, these were the faults after the first third of the job:

| share | where | why | now |
|--:|---|---|---|
| 73% | tables of accumulators | A moved range needs a table of an odd size. That miss freed *all* spares of the largest size. | The smallest go, and only while all tables exceed the room of a band. |
| 26% | copies, mostly into payload buffers | Only a 64th of the budget could lie idle, and a round has several times that in use. Pieces for the store came from malloc. | A miss frees as much as it takes. Pieces use the list too. |

The source's scratch vectors are now kept as well. Minor faults of one rank, stored, in the 17 rounds from the fourth on:

| writes, budget | first round | before | after |
|---|--:|--:|--:|
| 3e6 and 32 MiB, four to six passes | 14,400 | 10,700 to 26,600 | 570 to 1,410 |
| 2e6 and 256 MiB, one pass | 21,000 | 1,060 to 10,400 | 850 to 1,180 |
| 1e3 | 70 to 110 | 25 to 88 | 46 to 88 |

The ranges are over three ranks of one run. In one pass the difference is chance: see the high-water marks below. The first three rounds also make the blocks, of which two were kept.

**The wrong guess** was the views. Unmapping them cost few faults, since one maps sixteen pages. They went because the advice to users already counts
every neighbour's pool, and a skewed job reached five of seven in spite of the trimming. With them went the test that they don't pile up.

## What is left

- **High-water marks.** A merger that runs ahead of a slow host for the first time opens tables for its whole band: 7,000 pages at once, in any round.
  Rings take a fault for each page of their first lap.
- **malloc trims** the vectors that a round makes afresh, and a buffer of one size can displace one of another. On a crowded machine that came to 5 to 190 pages a round, in bursts.
  So the test holds the median, and the upper quartile of the pages that replace others. Under load it can still fail: at ceae9f8, one stored job had 11 such pages against a limit of 8. That is **not cured**.
- **Rounds of different layouts in turn** still drop each other's tables and spare block. `coscatter bench` makes such rounds, so its `page_faults` shows that cost.
