# Cliffs: one partitioner of two levels, and shared lists for thin tiles

**Decision.** Where tiles outnumber the buffers, the radix partition is *coarse*: a partition has several tiles of one sweep, and is sorted by tile,
in its own pages, as it is handed over (`source/refiner.rs`). The sorter is gone; 8bf4e31 is the last to have it. At the merger, nearly empty tiles share the leaves
of one tree, and hundreds are finished in one table, as one piece (`exchange/thin.rs`).

**No write costs over 1 µs, where one cost 5 to 7. The bars of 1.5x are missed:** the worst doubling of the cells costs 1.5 to 1.8 times at 9 MiB, where it cost 7.7,
and 1.9 to 4.3 at the default budget. The dearest input costs 1.6 to 1.8 times the cheapest. The data path grew by 314 lines.

| option | verdict |
|---|---|
| Sort a thousand writes at a time, beside the pool (8bf4e31) | Nearly every write became a span: 71 ns at 2^28 cells, and 548 at 2^29. |
| **Coarse partitions in the pool, refined at the hand-over** | Spans come from 100,000 writes at 9 MiB, and shorten by half with each doubling. A write takes two entries until it is refined. |
| More passes, each with a buffer for every tile | Weighed. Time would not be linear in the input. A long input does keep its six windows, which make spans six times as long. |
| Entries with wider slots, so that a coarse partition travels whole | Weighed. It alone would remove the cost of a span, but every stage and encoding would need a second form. |
| A list and a table for each tile at the merger (8bf4e31) | Opening buckets in a tree of millions was the top line of the profile, and with `memmove` and `malloc` over a third of it. |
| **Shared leaves, sorted when they split** | No sort is longer than 512 entries. A tile that turns out crowded moves to a bucket. |

## Figures

`bench/sweep cells`: 4 ranks on 2 hosts, bare, 4e6 writes each. Nanoseconds for a rank's write in the best of three steps, in three runs of b56f810, on four
cores of a shared virtual machine.

| log2 of the cells | 20 | 24 | 25 | 26 | 27 | 28 | 29 | 30 | 31 | 32 | 33 | 34 | 35 | 36 | 38 | 40 | 50 | worst doubling |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 9 MiB | 19 | 33 | 44 | 65 | 49 | 60 | 94 | 116 | 154 | 205 | 287 | 308 | 404 | 541 | 656 | 695 | 840 | 1.55 |
| | 19 | 33 | 41 | 41 | 43 | 48 | 85 | 105 | 152 | 181 | 230 | 419 | 446 | 552 | 604 | 766 | 711 | 1.83 |
| | 20 | 34 | 45 | 44 | 54 | 77 | 106 | 114 | 158 | 213 | 271 | 407 | 444 | 588 | 630 | 735 | 794 | 1.50 |
| default | 10 | 10 | 14 | 25 | 47 | 59 | 47 | 48 | 73 | 89 | 119 | 154 | 242 | 222 | 340 | 541 | 666 | 1.88 |
| | 10 | 10 | 12 | 20 | 85 | 32 | 32 | 38 | 52 | 67 | 121 | 120 | 188 | 283 | 330 | 490 | 732 | 4.28 |
| | 10 | 11 | 13 | 20 | 60 | 30 | 44 | 49 | 65 | 82 | 115 | 156 | 246 | 240 | 342 | 603 | 664 | 2.98 |

With five sweeps at once on another machine, everything took up to three times as long. The worst doubling at 9 MiB was then 1.38, 1.47 and 1.41, and the dearest write 1,108, 1,101 and 932 ns.

| `bench/sweep writes`, by budgets of input | 1 | 4 | 16 | 64 | dearest over cheapest |
|---|--:|--:|--:|--:|--:|
| ns a write | 36 | 44 | 43 | 24 | 1.84 |
| | 31 | 51 | 41 | 34 | 1.61 |
| | 35 | 51 | 50 | 28 | 1.80 |

One host of Tidewater took 26.9, 32.6 and 30.0 ns of user time a write, beside 28.1, 31.2 and 29.9 for 8bf4e31, with the same bytes and messages.

## What is left

- **The dense result.** The default budget's cliff, at 2^26 and 2^27 cells, is not the partitioner's. A block with over one touched value in 16 is a dense array, whose cost
  doubles with the cells until it is packed again at 2^28. The benchmark's checking rounds have other layouts, which dropped the spare array, so each step took
  128 or 256 MiB of fresh pages a rank: clearing them was the top line of the profile. So it was at 16 budgets of input, and at 4 the kernel took most of the time.
  [The array is now kept](fresh-pages.md), but the sweeps above are from before that.
- **The switch to coarse partitions** costs 1.4 to 1.8 times at 9 MiB (2^29). Refining adds about 10 ns just as the spans begin to count.
- **A span costs some 400 ns**, spread over dozens of functions, none above 7%. So each doubling from 2^30 to 2^36 costs about 1.3 times, and noise takes some past 1.5.
- From 2^32 cells on, owners are looked up in a table, and a pass takes 4 ns a write in place of 2.
- A coarse partition's pages hold every reader's entries, so each rank of a host maps all of such a pool.

**Wrong guesses.** Counting only the filled words of a thin tile's bitmap, and opening a bucket for a record of eight entries, were meant to halve the middle of the curve.
Together they took about 4% off it.
