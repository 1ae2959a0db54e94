# Writes made on demand

**Decision.** An input is a sequence of chunks, of which an array is the only one. A callback fills them on the caller's thread, through a
queue of two, while the engine partitions. The first reading takes all sweeps until the pool overflows, so writes that fit are made once.
Later readings stream wherever that takes fewer of them, unless a slow link would pay for it.

| option | readings of an item | |
|---|---|---|
| Count first, then the passes of an array | 2 to 9 | The count is a whole reading, also for writes that fit. |
| Sample a spread of short ranges, then stream | 1 for each band, and the sample | Not built: see below. |
| Always stream after the first reading | 1, or 1 + bands | 1.6 times the bytes on [a slow link](full-links.md), whose time dwarfs a callback's. |
| **Guess from the first chunk; then stream or pass, by the link** | 1 if they fit; else 1 + bands, or an array's passes | |
| Spill the writes to the store | 1 | Not built. A bare job has no disk, and 3.2e8 writes are 3 GB a rank. |

## The problem

A deposit on eight corners had to build arrays of 128 bytes a particle: 5 GB for 4e7, beside a budget of 256 MiB. The passes had been built on two things that
a callback lacks: the number of writes, and a reading that costs a tenth of a write.

## What the number of writes was needed for

It sets the size of a page, the kind of partitions, the width of a pass and the sampler's first level. None of them needs it exactly. So the caller fills its first chunk
*before* the round begins, and the writes of its items so far give a guess. If that chunk is also the last, it is an array like any other.
A guess can be far off, as when all wet particles come last. Three rules make that harmless:

- The first pass does not trust a high guess. It takes every sweep, and narrows only when the pool does overflow. That wastes at most one pool of partitioning.
- Pages are sized for a full pool, since a low guess would cut it into so many that their lists broke the budget.
- The first pass always has a checksum, which now includes the count. Writes of 0 to cell 0 leave no trace in its lanes, and a callback, unlike an array, can give one more.

## Counts

Two ranks on two hosts, bare, with the default budget, whose pool holds 1e7 writes; sums of doubles, eight to a particle, on random cells.
The figures are readings, and the peak of a rank's resident memory.

| particles a rank | cells a rank | arrays | on demand |
|--:|--:|---|---|
| 1e6 | 1e6 | 1, 272 MB | 1, 149 MB |
| 5e6 | 1e6 | 6, 796 MB | **3**, 204 MB |
| 4e7 | 1e6 | 3, 5,089 MB | 3, **206 MB** |
| 5e6 | 8e6 | 6, 1,017 MB | 4 or 5, 408 MB |
| 4e7 | 8e6 | | 5, 412 MB |

With a hash and eight products for its work, the callback made a step about twice as long as one that fills the arrays once. The machine was busy, so that is rough.
**On demand saves memory, not time.**

Among six ranks with pools of 1.7e5, on a slow link, 3e5 and 6e5 writes took 3 and 5 readings where arrays take 3 and 6, and exactly as many entries crossed the link.
Inputs of 7 to 36 pools stream either way, and sent up to 23% more entries on demand. We think that is because, under so small a budget, an array's lots overshoot their size by a quantum, and so combine more.

```sh
cargo test -p coscatter-core --lib readings_and_entries_on_the_link -- --ignored --nocapture
```

## Why the first reading stays

A long input's first reading keeps little or nothing, and a sample of short ranges looks like a way to save it. But it also finds the span of the exponents, which must hold for *every* value.
Without it a merger must expect the widest sums, and its bands become several times narrower: more readings, not fewer. And [a part of the writes](full-links.md#the-start) shows the hot cells, but not how many cold ones there are.

## Ranges and chunks are two things

We first meant a range to fill one chunk. But no length is safe when the next item may give a million writes. So a chunk is a buffer of fixed size that is handed over whenever it is full, in the middle of
a call if need be, and the memory bound does not depend on the ranges. They only have to repay a call into Python, and let a deadline be seen. They depend on the writes alone and on no clock, so every reading
and every retry asks for the same ones, and a NumPy callback may give all first corners of a range and then all second ones.

A callback that made a collective call would wait behind its own round. A flag of its thread turns every request away. Python makes some calls on helper threads, so it asks for the flag first.
