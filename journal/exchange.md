# The exchange: sweeps, lots and credit

*This design is gone, and 841e17a is the last commit with it. [data-path](data-path.md) has what replaced it.*

## The problem

Tidewater's input is 480 MB a rank, and the budget 256 MiB. A cell should cross a host's link once, so the
host's ranks must meet *before* it is sent. An exact sum can need 313 bytes a cell. And none of this may depend
on the skew. Streaming with a cache meets none of it: by the design notes a cache of 2^20 slots merges 4%
where 25% is possible.

## What we built

All ranks take the cells in the same order. Every range of the plan is cut into as many buckets as there are
*sweeps*, and a merger's buckets of one sweep are a *lot*, with slots numbered from 0. Then:

- A speaker needs accumulators for one lot, and a merger for two. They fit the second-level cache, and even at
  their widest they fit the budget.
- Reading a lot's bitmap of touched slots gives its entries sorted. Nothing is ever sorted.
- Writes are put in pages by lot. An input that does not fit is read again.
- A block is finished a sweep at a time, so its copy and its disk overlap the round.

A first sketch put a moved range in the sweep where it lies in its owner's block. With every write aimed at one
block, each sweep would then have used only a few mergers' links. Cutting *every* range into all sweeps cures that.

**Credit** is a fixed share of the pool for each sender, not granted on demand. It needs no round trip before
the first byte, and can't deadlock, since each sender's sweeps are in order. The price is small shares on very
many hosts: 128 KiB at 256, and 33 KiB at 1,000 (calculated).

**Components and types** are flattened at the source: k values become k entries, and every value a 64-bit word.
So the stages are compiled once. It costs about 4 bits a value on the link for k > 1 (calculated).

## How far local combining pays

It was meant to be the first of the savings. But the speaker merges the host's entries anyway, so combining at
the source saves only a copy through shared memory, at the price of a second add and drain. From the costs in
[exact-sums.md](exact-sums.md), that pays when under a third of the entries are left. So:

- a lot with about three writes for each slot gets dense accumulators while the input is read;
- other lots are combined if a count of their distinct slots says so;
- the rest go as they are, and meet at the speaker.

The first test of "pays" was a glance for repeats among 256 entries. It was wrong: on a lot that held each of
6,500 cells six times it saw five. The busiest merger on 32 hosts of 8 then took 1.61x the mean, and 1.12-1.26x
once the glance only decided whether to count (adc57b3; `bench/throttled 32x8 0 storm --writes 4e5`).

Merging within the host is skipped too while a fast link is idle: see [fast-links.md](fast-links.md).

## Two designs that lost

Both were timed on 16 real machines of 2 cores and 8 ranks, at 500 Mbit/s, in turn with the design that won.

**Let the speaker run ahead** (9bbaea7, removed in 2833588). The links fell idle for about a second each time the
input was read again. A speaker stops at its own lot until that sweep is open, so it is at most two sweeps ahead
and its outbox never fills. We queued those entries like parcels instead.

| `bench storm --writes 1e7 --cells 2.5e8`, 128 MiB | times the floor |
|---|---|
| speaker waits | 1.26, 1.22 |
| speaker runs ahead | 1.39, 1.48 (and 1.41 twice, in an earlier run) |

A sample of each host's link showed one host, whose cores were busy throughout, finishing two seconds after the
rest. Our reading is that fast hosts, once free, take link and cores from the slowest, which sets the pace.

**Mark each write with its turn** (55ea747, removed in 58c85a0). On that slowest host, locating cells was the
library's largest cost, because each pass locates every write. A byte a write let a pass locate only its own.
But the bytes came out of staging, so five passes became nine, and reading the input took what was saved.

| `bench storm --writes 4e7 --cells 1.25e8` | seconds |
|---|---|
| without marks | 19.7, 19.2 |
| with marks | 19.0, 19.4 |

## Since then

How the passes were made cheap, and to overlap, is in [grouping](grouping.md) and [pages](pages.md).
Never merging within a host, and the merger as the second copy, were built later: see [rivals](rivals.md).
