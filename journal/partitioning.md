# Partitioning: one write-combined loop, a few passes, and huge pages

**Decision.** A source partitions in one loop, with a buffer of five cache lines for each tile, and flushes a buffer as soon
as it is full. Its pool lies in huge pages once it outgrows 4 MiB. An input of up to six pools takes passes; a longer one
streams, and its merger lists what comes until that is worth a sweep of a table. A pass that has run out of pages waits for
a sixteenth of the pool.

**One host of Tidewater takes 49 to 59% of 6707c7e's user time, for the same bytes. The bar was 40%, and is missed.**

All figures come from a Zen 5 virtual machine of 32 cores at a load of 60 to 200. Single runs differ by a third.
Loops were therefore compared in turn within one process, as the median of 21 runs of the thread's processor time.

## The problem

The first version of this path took 40 to 47 ns a write at full size (`report_cost_of_a_write`), about what 6707c7e did.
With a budget of 16 MiB, a write cost 3.5 times as much in an input of four budgets as in one of one (`bench/sweep writes`).

| ns a write at full size, from `perf` | before | after | what changed |
|---|--:|--:|---|
| four passes: read, check, sample, locate, filter, partition | 18.5 | 8.9 | huge pages; waiting for room |
| looking for repeats in a tile | 2.1 | under 0.6 | it stops when the rate of new slots settles the answer |
| copying spans | 3.0 | 0.7 | huge pages; the next span is fetched ahead |
| sorting a sparse tile at the aggregator | 4.3 | 2.9 | repeats are found in the bitmap, so no branch waits for a pair |
| draining, encoding, decoding | 4.4 | 3.3 | nothing of their own |
| adding at the source and the merger | 3.5 | 1.5 | spans are fetched ahead |
| the rest | 4.7 | 3.7 | |
| **user time** | **40.5** | **21.6** | |

The two columns were not taken under one load, and the second is the best run seen. Beside 6707c7e the figures were 24.8
against 44, 25.0 against 42, and 28.5 against 42. Both send 1,608 MB. That version's report gives no user time, so its
figure is the process's, less the 5.1 s that making the plan and the input take in ours.

What is left is mostly the passes. Each reads all 480 MB to keep a quarter, and 8,192 buffers take 2.6 MB, where the
second-level cache has one. Stores to the buffers and flushes are at least a third of the passes' time.

Later that version's report was given the same line for user time, and both were run in turn, at a load near 100:

| user ns a write | | | |
|---|--:|--:|--:|
| 6707c7e | 44.5 | 44.5 | 46.1 |
| now, with stripes in the pool | 26.3 | 21.8 | 24.3 |

That is 59, 49 and 53%. The ratio fell by measuring alike, and by no change to the loops. Three more designs were built, run side by side twice, and dropped:

| user ns a write | | | |
|---|--:|--:|---|
| **As it is** | 29.8 | 26.6 | |
| Later passes filter 16 indices at a time, before they widen and locate them (AVX-512, this input's types only) | 29.2 | 27.3 | probably the passes wait for memory, not for arithmetic |
| Hot tiles left uncombined at the source | 29.2 | 29.3 | the same bytes; the aggregator does the work |
| Tiles of 2^15 values in place of 2^16 | 34.4 | 33.0 | twice the buffers, and 61,234 messages |

## The loop

Nanoseconds a write, with sampling, into 1,000 tiles; and for each write that one pass of four reads, into 8,192.
Each row is set against the plain loop of the same run.

| option | even writes | full size | |
|---|--:|--:|---|
| **The pool in huge pages** (two runs in a row) | 4.05 → 3.54 | 2.70 → 1.76 | kept |
| Places first, stores second, each line prefetched, flush a batch later (ecfe21b) | 3.54 → 4.38 | 1.76 → 1.81 | a third loop costs more than it hides |
| The same without the prefetch | 3.54 → 4.08 | 1.76 → 1.85 | |
| One loop, and only the flush deferred, through spare buffers | 3.54 → 3.62 | 1.76 → 1.70 | not worth its state |
| Prefetching the buffer of the eighth entry ahead | | 1.88 → 1.78 | within the noise |
| Buffers in a huge page | 3.00 → 2.99 | 1.88 → 1.73 | the best runs were equal |
| **No bounds check for each entry, and the flush as a cold branch** | 2.63 → 2.38 | 1.48 → 1.53 | kept, with one vector check for a batch, which takes up to 0.3 back |
| **A batch within one tile is appended in runs** | sorted: 2.24 → 1.59 | | kept |
| Batches of 64 in place of 128 | 2.63 → 2.81 | 1.48 → 1.82 | |
| Batches of 256; of 512 | 2.48 → 2.63; 3.41 | 2.02 → 2.02; 2.66 | probably their prefetches come in too long a burst |
| Input fetched with the non-temporal hint (batches of 256) | 2.63 → 3.08 | 2.02 → 1.87 | |

A power law, where one tile takes 60%, costs 3.1 under every option. That case gained only the huge pages.
Three components went from about 5 to 3.1 ns a value, and uneven blocks from about 7 to 4.5, in different runs, when
`locate` became three simple loops: find the owner, spread the components, and make the position.

**Wrong guesses.** The profile blamed the stores to the buffers and the flush, so the first design hid their latency. It was
slower. Alone, a pass cost half of what it did in the report, and the difference was not in the loop: a pass that waited for
pages went on with every few that came back, and each time fetched all its buffers again. Waiting for a sixteenth of the pool
took the passes from 14.4 to 9.7 ns. The spike had found nothing in huge pages for staging.

Shared memory gets huge pages by `MADV_COLLAPSE`, which needs Linux 6.1 and an aligned mapping. Where it is refused, nothing
else changes. They are zeroed in the first large round, which took 0.1 to 2.4 ms a megabyte on this virtual machine.

## Passes or streaming

Both at full size, side by side. Streaming was forced by making `is_long` true in `Passes::begin`.

| | user ns a write | MB sent | messages |
|---|--:|--:|--:|
| **Passes** | 28.5 | 1,608 | 33,950 |
| Streaming | 26.9 | 1,690 | 50,569 |
| Passes, with AVX2 alone | 26.4 | 1,608 | 33,950 |

The times are equal within the noise. Streaming saves no pass, because a merger can hold only a band of sweeps open, and it
costs 5% more bytes. The report's one table also spares it the cold tables of a real merger. So passes stay where six will do.

## Linear in the input

A streamed lot has about 300 entries for each of 250 tables of 1 MB, so each addition missed both the cache and the TLB: 18 ns.
The merger now lists up to one entry for two slots, and adds them together. That takes 5 bytes a slot from the band.

| ns a write, by budgets of input | 1 | 4 | 16 | 64 |
|---|--:|--:|--:|--:|
| added as they came (best of 2 steps, which includes page faults) | 37 | 130 | 270 | 63 |
| **listed first** (best of 5) | 32 | 37 | 35 | 29 |
| the same again | 33 | 50 | 26 | 45.6 |

From the dearest write to the cheapest is 1.28x in the first run and 1.89x in the second, so the bar of 1.3x needs a quiet machine
to settle. Three later runs, at loads of 33 to 65, gave 1.82x (35, 63, 42, 37 ns), 1.84x (62, 52, 41, 34) and 1.69x (47, 48, 49, 29), so **the bar has not been shown to hold**.
Time does not grow with the input: 64 budgets was the cheapest, or within 6% of it. Four budgets is dear in most runs. There a ninth of the cells are written: enough for the result to
become a dense array, so each write pays for nine cells of it.

## Every kind of write

`bench/kinds.c`, 2 hosts of 2 ranks, 5e6 values a rank into 4e6, bare: ns a value for a whole round, the best of three runs in turn.

| | 6707c7e | now | AVX2 alone |
|---|--:|--:|--:|
| f64 sum, the four types of index | 9.5 to 14.6 | 6.2 to 6.6 | 6.7 to 8.0 |
| f32 sum | 9.9 | 7.7 | 6.9 |
| integer sums | 9.2 to 11.3 | 5.1 to 7.0 | 6.0 to 6.5 |
| max, min, or | 10.3 to 10.9 | 5.5 to 8.2 | 6.3 to 7.3 |
| 2, 3, 9 and 64 components | 10.0 to 11.6 | 6.6 to 7.9 | 6.0 to 7.4 |
| uneven blocks, 1 and 3 components | 13.7, 12.4 | 9.6, 7.7 | 10.0, 7.5 |

Max and min cannot be told from sum in this noise. Uneven blocks still pay 3 ns for a scalar look-up.

## Not tried

Buffers of a single cache line, which would fit the cache; other sizes of page; and cheaper sorting of sparse tiles, draining and coding at the aggregator.
