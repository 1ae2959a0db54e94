# Grouping an input that is several times the budget

*This design is gone, and 841e17a is the last commit with it. [partitioning](partitioning.md) has what replaced it.*

## The problem

A rank of Tidewater has 480 MB of writes, and must put them in order of about 50,000 lots with a fifth of that
memory. Four ranks share a core. On real machines the slowest host's cores set the pace, and its link sent
nothing for 2 to 7 s each time the input was read again.

No small job has this shape, so we first built a way to see it on one core. It runs the eight exchanges of one host of
the full job in one thread, with a real plan, and merges each parcel that leaves in place of one that would come.
It leaves out rings, checksums and sockets.

```sh
cargo test --release -p coscatter-core --lib report_cost_of_a_write -- --ignored --nocapture
```

| ns a write, by `perf record` | e688245 | 6a45f96: a sieve | acc4fc3: all below |
|---|--:|--:|--:|
| passes | 5 | 4 | 5 |
| **a busy Intel machine, all of the exchange** | **88** | **77** | **62** |
| locating and counting | 41 | 18 | 10 |
| sifting | | 9 | 11 |
| choosing, putting in rooms, sorting bundles | 19 | 15 | 9 |
| **AMD Zen 3, eight at once, all of the exchange** | not run | **94** | **76-79** |
| locating and counting | | 24 | 15 |
| sifting | | 12 | 12 |
| putting in rooms, sorting bundles | | 23 | 12 |

One run each. Other work moved the Intel totals by up to 20%: 0b9a6a8 gave 58 and 67. Intake adds 1.4 to all. The middle
column for AMD also has the quicker adding of [fast-links](fast-links.md).

## What we chose

**A sieve before locating** (6a45f96). Each pass located every write, and threw four fifths away. Now a bitmap says which
cells may be in the pass. It costs 1.5 ns a write on an idle core, which is what reading the input costs.
[Marks](exchange.md#two-designs-that-lost) had lost because they took memory from staging, and the sieve takes 32 KB.

**Entries of 10 bytes** (6a45f96). A lot has under 65,536 slots unless blocks are huge, so a slot is 16 bits.

**Nothing large in the cache** (0b9a6a8). The sieve gained less than we had calculated, because what was left missed the
cache: 13,000 rooms with two lines each, a sieve of 256 KB, and 250 KB of routes. So:

- Lots of consecutive turns share the room of a *bundle*, which is sorted just before it is handed over. That
  needs 12 bytes an entry again, and so one more pass, and is done only beyond 2,048 rooms.
- Blocks without moves are located by arithmetic, as when nothing moves. Only the rest are looked up.
- The sieve's grains are fine only where ranges are crowded.

We tried other ways to fill many rooms, in a throwaway program on the Intel machine (ns a write, median of 7):

| | 656 rooms | 10,000 rooms |
|---|--:|--:|
| 12 bytes, next line prefetched to the first-level cache, as before | 4.5 | 7.4 |
| **10 bytes, two lines ahead to the second level** | 3.4 | 6.9 |
| write-combining buffers of 32 entries, with non-temporal stores | 3.0 | 6.4 |
| rooms as chains of 32-entry pages, which would need no count | 2.9 | 6.1 |
| all places first, then all stores | 2.9 | 7.8 |

None cured 10,000 rooms, and the gain at 656 was not worth `unsafe` or chains. With 16 copies at once on AMD, pages
did better (5.5 against 8.6), so they may deserve a real trial. AVX2 gathers did not speed the sieve: 1.6 against 1.5.

**Passes overlap** (d9ebd04). Staging is a ring. The next pass is read once four fifths are free, while the last fifth
feeds the link. We had thought that this would double the passes; it adds one in five. It is left out on fast links, where
more passes only cost time, and when a lot is dense, because accumulators don't live in the ring.

**Staging borrows** (acc4fc3). The source's two accumulators have room for their widest case. Once the counts show
that no lot is dense, nearly all of that is certain to stay free, whatever the values. Tidewater gets about 124 MB in place of
100, which pays for the overlap's pass. Borrowing from the speaker and the merger would save one more, or 4% of the time above. But other
hosts' values decide what those need, so it would have to be given back in the middle of a pass. We did not build that.

| `taskset -c 0-7 bench/throttled 4x8 800 storm --writes 1e7 --cells 2.5e8`, 64 MiB, on AMD | seconds of six steps |
|---|---|
| 0b9a6a8 | 7.24, 7.01, 6.84, 6.82, 6.69, 6.87 |
| with overlap and loan | 6.79, 6.55, 6.63, 6.67, 6.75, 6.54 |

The link alone needs 5.5 s there. On the busy Intel machine at 1200 Mbit/s, where the cores were the limit, overlap alone
gained nothing: 4.7-5.2 s against 4.7-5.0.

## Since then

The count, the ring and the bundles described here were replaced: see [pages](pages.md). The sieve and the loan remain.

## Left open

- The time still grows with the square of the input, at 2 ns a write for each pass in place of 10. Ordered input could skip most of each.
- Sweeps that interleave by a few bits of the cell would need no sieve. But buckets would no longer be stretches of a block,
  and that is the format of pieces, on disk too.
