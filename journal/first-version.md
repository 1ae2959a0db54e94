# The first version

**The first version is 54d83dd.** It is the last commit before any work on speed. All the main parts
work there: the whole API, exact sums, the three policies, the tests of [the three failures](README.md#the-problem-and-the-words)
at scale, the launcher, the benchmark and Tidewater. Only the README came later. Later versions are measured against it;
[docs/performance.md](../docs/performance.md) has the figures.

It already restarts ranks and founds epochs, because the first start takes the same path as a restart. It is not
safe under faults, though: [bugs-found.md](bugs-found.md) lists what was wrong with it.

## What was known before the first line

Carried over from the design notes. They were measured on noisy shared machines, and can't be run again from here.

| finding | figures | what came of it |
|---|---|---|
| Incast is real. 32 machines at 500 Mbit/s, 500 MB each all-to-all | 4 peers at a time: 9.1-9.4 s. All 31: 10.5-40.8 s. One: 12-18 s | rotation, and [a window](pacing.md) |
| Plain TCP gets about 87% of a cap | same test | 1.15x the floor is about the best there |
| One core, ns a write | read 0.7; partition 1,908 ways 7-9; radix sort 6-8 | one partition and [no sort](exchange.md) |
| Merge into a block of 1M cells, ns a write | plain 1.3; exact pair 15-20, 5-10 with prefetch, 2-4 in cache; i128 18-22 | sweeps keep accumulators in cache |
| Remainders of a pair, 12,000 terms a cell | none over 20 more binades; 1% at 40; 64% at 120 | [pairs, and wide sums on demand](exact-sums.md) |
| Sorted cold indices, Elias-Fano | 8.1 bits each | [Rice columns](encodings.md) |
| A Raft voter back with an old disk and the same id | one node applied commit and another abort, silently | [no voter ever comes back](founding.md) |
| YGM's cache, re-entered during a send | wrong sums | the core only queues what it sends |

## Where we left the design notes

- **Mergers round.** A merger has every write of its buckets, so it forwards final values, not partial sums.
- **Sweeps for everything.** The notes had them only for merging within a host. They also bound the merger's
  accumulators, and let copies flow during the round.
- **Credit is divided, not granted.** See [exchange.md](exchange.md).
- **Four voters on two hosts.** See [founding.md](founding.md).
- **Cancelled calls get no round numbers**, so rounds are numbered without gaps.
