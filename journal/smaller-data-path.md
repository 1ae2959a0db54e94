# A smaller data path: what went, and what earned its place

**Decision.** Where two pieces of code did one thing, one stays. A mechanism that a promise, a statistic or a measured gain of 2% rests on stays too.
**The aim of ending below 4922cfc's 10,329 lines is missed.** `exchange`, `combine` and `plan` had 11,539 at f0a14ea, which has all that is gone. This took out 208 while other work added 275, which leaves 11,606 at 7bb1bb0.

| mechanism | its gain | verdict |
|---|---|---|
| Columns whose numbers are made three times, a batch at a time, and read through callbacks | none: encoding takes the same from a list, and decoding 0.1 to 0.8 ns less | gone |
| Runs as a second form of input to every table, and to the merger's lists | 0.1 to 0.3 ns an entry on slow links, about what decoding has gained | gone |
| Empty pieces between an owner's buckets, beside the keepers' filling in of moved ranges | none | one rule for all ranges |
| A block's own listing of a bitmap, and the decoder's own table for it | none | the tables' listing serves all |
| `merge_into`'s own sum, max, min and or | up to 0.1 ns a double, in the cache; 32-bit types now use wider lanes, and were not timed | the accumulators' serve both |
| The guess that a rank's neighbours are the next host on either side | one plan, in the first round of a job that is cut into slabs | gone |
| Joining short codes in a tree of vector steps, with `put_all` | 0.4 to 1.4 ns an entry | stays |
| `put_all` alone, and reading low bits with AVX-512 | 0.3 and 0.4 ns an entry, together 2% of a write | stay |
| `vpcompressb` to list a bitmap | 0.5 ns an entry of a sparse integer tile, at each of two stages | stays |
| Narrowing beside streaming | without it, skewed inputs send 6 to 66% more bytes: see below | stays |
| Relays | 62 messages for 999 among 1,000 hosts: [thin traffic](thin-traffic.md) | stay |
| The median as a pivot | under 1% of the bytes, but stored blocks have it, so only its writer's 12 lines could go | stays |

```sh
git ls-tree -r --name-only COMMIT crates/coscatter-core/src/{exchange,combine,plan} | grep -vE '/tests(/|\.rs)|/timing\.rs' |
  while read f; do git show COMMIT:$f | awk '/^#\[test\]/ || (last ~ /^#\[cfg\(test\)\]/ && /^mod .*\{/) {exit} {print; last=$0}'; done | wc -l
```

## Each way of a write against its absence

| mechanism | its race | verdict |
|---|---|---|
| Marks on last messages | [ending-an-exchange](ending-an-exchange.md), [thin-traffic](thin-traffic.md) | gone |
| Relays | 91 ms against 100 on 64 machines: [thin-traffic](thin-traffic.md) | stay |
| Passes beside streaming | 0.93 floors of bytes against 1.49: [full-links](full-links.md) | stay |
| Narrowing | below | stays |
| The early start | 1.03 to 1.09 ms against 1.37 to 1.47 on tiny rounds, though it loses where a plan voids it: [small-rounds](small-rounds.md) | stays, without its fitted rate |
| The sorter | [cliffs](cliffs.md) | gone |

For the race, `Passes::narrow` was edited to keep no sweep of a first pass that overflows, and to stream a later one to the end of its band.
The job ran in the exchange's test harness: 2 hosts of 4 ranks, slow links, 6e5 writes a rank, 2e6 cells, a budget of 8 MiB and a plan that moves nothing.
Each figure is the median of three schedules, with narrowing and then without. The harness has no clock, but on a slow link the time follows the bytes.

| writes | MB of entries between hosts | messages | passes of rank 0 | processor seconds |
|---|--:|--:|--:|--:|
| even, or all to one block: no pass overflows | 9.6, 9.6 and 1.7, 1.7 | the same | 6, 6 | 0.29, 0.33 and 0.22, 0.23 |
| 30% on 0.1% of the cells | 7.9, 8.4 | 148, 154 | 6, 5 | 0.29, 0.27 |
| a power law | 3.5, 4.8 | 88, 117 | 4, 4 | 0.19, 0.25 |
| the first third of each block | 4.4, 7.3 | 89, 144 | 4, 3 | 0.20, 0.19 |

So it costs up to one more reading, and no processor time beyond the noise, which the first row shows.

## What it costs

The machine had three times as many busy threads as cores, and no counters. So the kernels' figures are the least of five runs of `combine_speed`, taken in turn, in ns an entry.

| | encode | decode | add to the merger's table |
|---|--:|--:|--:|
| sparse masses, before and after | 3.15, 2.95 | 1.72, 1.59 | 0.37, 0.45 |
| masses at 0.5 a slot | 3.89, 3.84 | 2.09, 1.84 | 1.15, 1.45 |
| dense masses | 8.30, 8.02 | 3.11, 2.34 | 1.19, 1.49 |
| sparse small integers | 1.95, 1.84 | 1.42, 1.31 | 0.93, 1.19 |

`report_cost_of_a_write`, both builds at once, gave 40.3 and 43.6 ns of user time before, and 38.3 and 40.4 after, for the same 1,608 MB in the same 34,164 messages.
Under Cachegrind, with AVX2, sparse masses take 2% fewer instructions outside `memset` and `memcpy`. With those they take 5.5% more, and small integers 7%, but there it seems to count each byte of a `rep` as one.

## Wrong guesses

- **"Making a column's numbers again is cheaper than keeping them."** A run has a few thousand, which stay in the cache.
- **"One table can list any bitmap."** At three ones a word it took 2.85 ns an entry, where `vpcompressb` takes 1.02.
- **"Some vector kernel gains nothing."** Each of the four that were taken out was missed.

## What is left

`Writes` is now a trait with one implementation, and `Accumulator` could hold a boxed table. Both wait for a change to the exact sums' signatures.
The rest of the growth is features with tests of their own. To end smaller, one of those must go.
