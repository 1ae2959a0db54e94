# Fresh pages

**Decision.** Memory stays until its room is needed. And in its second round, a job touches what the first would have needed had everything
waited at once, within each holder's share. How much does wait is the scheduler's choice, so a high-water mark alone can rise in any round.
**The median round now touches no page. The aim of none in any round is missed:** four rounds in ten still take some, mostly a few.

| option | verdict |
|---|---|
| Keep spares up to a fixed slack, and unmap views beyond one pool | Until 866d872. A moving hot spot made several-pass rounds take up to two fifths of the first round's faults again. |
| Keep all until the room is needed, with a list of buffers for each size | Until f0a14ea. Sizes displaced each other, which failed the test under load. Each new high-water mark took up to 7,000 pages. |
| Touch every share in the first round | Weighed. A tiny job would touch its whole budget, and the first round is the dear one. |
| **Stock in the second round, in proportion to the first** | Built. A job of one round pays only for its rings. |
| `mallopt`, or an allocator of our own | No: [the heap is the program's](callers-process.md). Only this could give exactly none. |

| holder | what it stocks | up to |
|---|---|---|
| payloads (`channel/buffers.rs`) | twice the bytes of a round, in a best-fit arena that has no size classes | an eighth of the budget, less 2 MiB |
| tables (`exchange/accumulators.rs`) | one for each bucket that filled one | a band |
| the pool (`exchange/source/stripes.rs`) | four times each reader's share of the input | the pool |
| rings | all, when they are made | their 32nd of the budget |

Under a limit on address space, payloads and tables are not stocked. Tables and arrays **outlast rounds of other layouts**, since the bound is that of the largest.
A spare array for each size of the last eight blocks is kept, while blocks and spares together fit `keep + 1` of the largest (`combine/block/recycler.rs`).

## What took the faults

`perf record -e minor-faults -g` on `cargo test -p coscatter --test end_to_end fresh_pages`: two hosts of four ranks, huge pages off, a hot spot that moves,
and other jobs on the machine. These are all faults of eight ranks in 20 rounds from the fourth on, stored, with 1e6 writes and blocks of 1e6 cells.

| | 5dd2c89 | now |
|---|--:|--:|
| payloads | 8,540 | 0 to 1,800 |
| the pool, as the hot spot reaches new stripes | 4,650 | 0 |
| rings in their first lap | 1,710 | 0 |
| all, with scratch vectors, malloc and views | 15,800 | 1,200 to 3,100 |
| the median round of a rank | 18 | 0 |

The ranges are over several runs. Tables took none in the first. In runs where the load made the link seem slow they took 8,000 to 11,500, until they were stocked.
With two layouts in turn, the median round took 2,009 pages after a first of 3,690. Now it takes none.

`coscatter bench` checks its answers with rounds of other layouts. Minor faults of the mean rank, with huge pages, bare, by step:

| | | 1st | 2nd | 3rd | 4th | 5th | peak, MiB |
|---|---|--:|--:|--:|--:|--:|--:|
| 2 hosts of 4, `storm`, 2e6 writes, 1e7 cells | before | 2,749 | 2,720 | 2,959 | 1,283 | 1,237 | 73 |
| | now | 3,380 | 6,239 | 46 | 25 | 16 | 99 |
| 2 hosts of 2, `calm`, 4e6 writes, 2^27 cells | before | 4,548 | 2,782 | 2,049 | 1,596 | 560 | 592 |
| | now | 4,852 | 8,963 | 176 | 16 | 16 | 640 |

So the price is a dearer second round, and some tens of MiB. The smallest job went from 3.5 MiB to 9.2, for its rings. The machine was too crowded to time any of this.

## What failed

- **First fit** left gaps of two fifths among payloads that return in any order. In a model, best fit leaves a fifth to a third.
- **Stocking a small budget.** At 10 MiB the peak came within 0.5 MiB of the bound. Hence the 2 MiB.
- **Merging before the plan.** A rank that had no plan yet took entries from one that had. Its table needed room for any values, so spares were freed.
  That is the likely cause of bursts of 3,100 pages, which came back in three rounds of twenty. A merger now waits for a plan that it knows will come.
- **A wrong guess** was the views. Unmapping them cost few faults, since one maps sixteen pages.

## Views

Views of neighbours' pools are never unmapped, so after a moving hot spot an idle rank's were 17.7 MB where a test had allowed 6.3. No promise is weaker for that.
Promise 15 counts a pool once, at its owner, and [users are told](../docs/running.md#how-much-memory-to-ask-for) to allow half a budget for each neighbour where resident sizes are summed.
That is what the test holds now. The advice used to say that an input which fits the pool maps about one pool, but the old test itself required over two of such an input.

## What is left

The test holds the median round to 8 pages, and the upper quartile of the pages that replace others. The core's tests hold the mergers' tables and the pool under chosen schedules. These still take pages:

- **malloc**, a page now and then, and the scratch vectors of encoding and of samples, up to a few hundred when a round first needs them.
- **Views**, when a reader first sees a page of a neighbour's. That is a fault, but no fresh memory.
- **Tables** for a rank that is given more moved ranges than before, or other sizes: up to 1,000 pages. And **pieces that wait for a slow disk**, beyond the stock of payloads. To stock those would take two blocks.
- **Two layouts whose blocks differ, but by less than twice,** still drop each other's array with `keep` at 2: four such don't fit the room of three.
