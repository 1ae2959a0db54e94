# Fresh pages

**Decision.** Memory stays until its room is needed. And in its second round, a job touches what the first would have needed had everything
waited at once, within each holder's share. How much does wait is the scheduler's choice, so a high-water mark alone can rise in any round.
**Nineteen rounds in twenty now touch no fresh page. The aim of none in any round is missed:** the rest mostly take a few.

| option | verdict |
|---|---|
| Keep spares up to a fixed slack, and unmap views beyond one pool | Until 866d872. A moving hot spot made several-pass rounds take up to two fifths of the first round's faults again. |
| Keep all until the room is needed, with a list of buffers for each size | Until f0a14ea. Sizes displaced each other, which failed the test under load. Each new high-water mark took up to 7,000 pages. |
| Touch every share in the first round | Weighed. A tiny job would touch its whole budget, and the first round is the dear one. |
| **Stock in the second round, in proportion to the first** | Built. A job of one round pays only for its rings. |
| `mallopt`, or an allocator of our own | No: [the heap is the program's](callers-process.md). Only this could give exactly none. The bindings have since got one, [for another reason](bug-47-slow-signal-handler.md). |
| **A reserve in malloc's heap, held by a block at its top** | Built. It needs only `malloc` and `free`, and serves every vector and map at once. |
| Map the neighbours' pools ahead of need | No. The first sight of a page is a fault, but no fresh memory. Page tables would grow with the square of a host's ranks, and so would the sum of their resident sizes. |
| Hold the mergers back while the disk lags | Weighed. Results have no credit, so this is a new way to jam. The bound already has room for them. |

| holder | what it stocks | up to |
|---|---|---|
| payloads (`channel/buffers.rs`) | twice the bytes of a round, in a best-fit arena that has no size classes | seven 32nds of the budget and, if stored, both blocks up to one more budget, less the fixed part |
| tables (`exchange/accumulators.rs`) | one for each bucket that filled one, four of each size into which a plan may cut a tile, and those for combining | a band of each size, and their share less the fixed part |
| malloc's heap (`coscatter/src/heap.rs`) | 32 bytes an entry for the engine's thread, and 512 KiB for the caller's and the store's | 8 MiB, and the slack less half of the fixed part |
| the pool (`exchange/source/stripes.rs`) | four times each reader's share of the input | the pool |
| rings | all, when they are made | their 32nd of the budget |

The *fixed part* is what the library's code and stacks take, so a small budget stocks next to nothing. Under a limit on address space, payloads, tables and the heap are not stocked. Tables and arrays **outlast rounds of other layouts**, since the bound is that of the largest.
A spare array for each size of the last eight blocks is kept, while blocks and spares together fit `keep + 1` of the largest (`combine/block/recycler.rs`).

## What took the faults

`perf record -e minor-faults -g` on `cargo test -p coscatter --test end_to_end fresh_pages`: two hosts of four ranks, huge pages off, a hot spot that moves,
and other jobs on the machine. These are all faults of eight ranks in 20 rounds from the fourth on, stored, with 1e6 writes and blocks of 1e6 cells.

| | 5dd2c89 | 5440f33 |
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
| | 5440f33 | 3,380 | 6,239 | 46 | 25 | 16 | 99 |
| 2 hosts of 2, `calm`, 4e6 writes, 2^27 cells | before | 4,548 | 2,782 | 2,049 | 1,596 | 560 | 592 |
| | 5440f33 | 4,852 | 8,963 | 176 | 16 | 16 | 640 |

So the price is a dearer second round, and some tens of MiB. The smallest job went from 3.5 MiB to 9.2, for its rings. The machine was too crowded to time any of this.

## The last few pages

At 5440f33 four rounds in ten took faults, in bursts of up to 1,000. With `--call-graph dwarf` they were of four kinds: malloc growing and trimming its heap, tables of a size that
no plan had yet asked for, payloads beyond their stock, and views. The first three are now stocked. The tables of an early start that a plan voids, which used to be dropped, are used again.

The test now maps what exists of the neighbours' pools and of the program's code once, before the fourth round, so that all the faults that it counts are fresh pages.
These are rounds of single ranks after the kept blocks exist, bare and stored together, on a machine with four times as many busy threads as cores.
Most of them had a fixed part of 3 MiB, and the rest of 2. The rare bursts of hundreds in the last two rows were not traced.

| job | rounds | no page | 1 to 8 | more | the most | the mean |
|---|--:|--:|--:|--:|--:|--:|
| tiny | 9,744 | 96.8% | 3.0% | 0.2% | 129 | 0.23 |
| one pass | 9,744 | 96.8% | 2.4% | 0.8% | 33 | 0.21 |
| several passes | 8,736 | 93.7% | 4.7% | 1.6% | 143 | 0.70 |
| two layouts in turn | 9,280 | 96.0% | 3.5% | 0.5% | 581 | 0.26 |

The mean was 7 to 19 for one pass. That figure and the four in ten include the views, which by their call stacks were at least a fifth of those faults.

The price is in the second round again, and in resident memory: a stored job touches two more blocks, and any job that fills tables up to ten more of those.

## What failed

- **Stocking one table in each turn.** A short round has too few turns, so the rest fell into later rounds, in bursts of 600 pages. A turn now stocks a quantum.
- **First fit** left gaps of two fifths among payloads that return in any order. In a model, best fit leaves a fifth to a third.
- **Stocking a small budget.** At 10 MiB the peak came within 0.5 MiB of the bound. Hence the fixed part.
- **Merging before the plan.** A rank that had no plan yet took entries from one that had. Its table needed room for any values, so spares were freed.
  That is the likely cause of bursts of 3,100 pages, which came back in three rounds of twenty. A merger now waits for a plan that it knows will come.
- **A wrong guess** was the views. Unmapping them cost few faults, since one maps sixteen pages.

## Views

Views of neighbours' pools are never unmapped, so after a moving hot spot an idle rank's were 17.7 MB where a test had allowed 6.3. No promise is weaker for that.
Promise 15 counts a pool once, at its owner, and [users are told](../docs/running.md#how-much-memory-to-ask-for) to allow half a budget for each neighbour where resident sizes are summed.
That is what the test holds now. The advice used to say that an input which fits the pool maps about one pool, but the old test itself required over two of such an input.

## What is left

The test requires that two rounds in three take no page, and nine in ten at most 8. The core's tests hold the tables to the byte, and the pool, under chosen schedules. These still take pages:

- **The unused end of a vector** that was allocated before the reserve, or in a hole of the heap that was never written: up to some tens of pages.
- **A thread that gets no core** for several tiny rounds fills its reserve late: 128 pages, once.
- **Views**, when a reader first sees a page of a neighbour's. That is a fault, but no fresh memory.
- **Pieces that wait for a slow disk,** if a rank's block and its copy together exceed the budget, and **tables** for a merger with more than four moved ranges of one size open.
- **Two layouts whose blocks differ, but by less than twice,** still drop each other's array with `keep` at 2: four such don't fit the room of three.
