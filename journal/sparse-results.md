# A result holds what was touched

[Packed blocks](packed-blocks.md) has since replaced the rule of a sixteenth.

**Decision.** A block is a set of spans of at most 65,536 values. A span with up to one touched value in 16 records them in a
list of 16-bit slots, and any other in a bitmap, as a Roaring bitmap does. The values are packed span after span until they would fill
a sixteenth of the dense array, and from then on go to their places in it. `local` makes or completes that array when it is first
called. One dropped block's memory is kept for the next. The code is in `combine/block/`.

## The problem

A block was a dense array, allocated and filled in every round. So 100 writes into a block of 3e7 cells took 50 ms and 1.2 GB a rank,
and an array of 2^50 cells could not be used at all. Nor could a caller tell a cell that was not written from one whose
writes came to the fill, which it needs in order to fold a maximum, or any result with a fill, into a field of its own.

Three things limit the design. The usual result is dense or nearly so, and must not get slower. Promise 15 counts a block as 8 bytes
a value, also after `local`. And the engine serves other ranks' reads from a block while the caller's thread makes its slice.

## The options

Figures in this table are calculated, for doubles.

| option | 100 writes into 3e7 cells | 3% of them touched | above 8 bytes a value, at worst | why not |
|---|---|---|---|---|
| a dense array, as before | 240 MB | 240 MB | 0 | costs the array's size, and knows nothing of touches |
| a dense array whose pages are touched lazily | 0.4 MB | 240 MB | 1.6% for a bitmap | only for a fill of zero, and no mapping holds 2^50 |
| one sorted list of positions and values | 2 KB | 14 MB | 200% | the dense case pays twice, and `local` copies |
| lists that are never freed, up to 1 value in 128 | 10 KB | 240 MB | 1.6% | simplest, and needs no lock. But a touched cell can cost 1 KB |
| **lists up to 1 in 16, whose values are freed by `local`** | 10 KB | 9 MB | 1.6% | one read lock a span |

The threshold follows from the bound. After `local` a span needs only its record of touches. A bitmap takes a bit a value, which is 1.6% of a double,
and a list of 16-bit slots takes no more up to one value in 16.

**Where the values lie is decided for the whole block**, not for each span. Were the first thick span to map the dense array, one hot tile
would take a huge page, and a block of 2^50 values would need a second way. As it is, the array is mapped only once a sixteenth of it is needed, so
it can always ask for huge pages, and if the mapping is refused the values simply stay packed. The move copies at most that sixteenth. A steady job skips it:
when a spare array is waiting, the first thick span takes it.

**Readers and `local` share no lock for long.** Filling 4 GB under a lock would silence the engine until its peers thought it dead. So
`local` either builds a new array aside and publishes it, or fills only the gaps between the values that readers use. That is the one use of `unsafe` here.

## What it costs

`cargo run --release -p coscatter-core --example block_speed`. Doubles with a fill of zero, touched at random, in tiles of 32,768. Times are
microseconds for the whole block, the median of nine blocks in a row, on a machine with twice as many busy threads as cores, so they vary by a factor of 1.5.
*Plain array* fills a resident array and scatters the same runs into it: the old block at its best. MiB is the growth of the process with its first block.

| values | touched | first insert | insert | extract | walk | merge | `local` | plain array | MiB | with `local` |
|---|---|---|---|---|---|---|---|---|---|---|
| 32768 | 32768 | 261 | 44.2 | 35.9 | 38.1 | 7.4 | 0.1 | 17.7 | 0.26 | 0.65 |
| 32768 | 8668 | 211 | 15.5 | 15.8 | 19.6 | 7.4 | 0.1 | 9.4 | 0.26 | 0.36 |
| 1048576 | 1048576 | 18769 | 1969.4 | 1436.9 | 1603.9 | 762.9 | 1.3 | 1274.9 | 8.07 | 8.45 |
| 1048576 | 272218 | 21966 | 768.8 | 680.1 | 744.9 | 554.8 | 0.9 | 625.1 | 8.13 | 8.34 |
| 1048576 | 73770 | 1373 | 365.7 | 526.6 | 492.7 | 489.6 | 1.0 | 384.1 | 8.14 | 8.18 |
| 1048576 | 52624 | 471 | 38.0 | 48.0 | 45.5 | 139.4 | 257.0 | 249.9 | 0.81 | 8.81 |
| 1048576 | 10474 | 151 | 11.3 | 13.5 | 14.0 | 27.8 | 203.8 | 233.6 | 0.23 | 8.23 |
| 1048576 | 114 | 16 | 7.0 | 5.9 | 4.8 | 2.2 | 238.7 | 178.1 | 0.01 | 0.42 |
| 31457280 | 8182262 | 658200 | 28817.2 | 22626.5 | 30806.6 | 28731.7 | 22.8 | 25312.8 | 243.82 | 243.93 |
| 31457280 | 942451 | 8324 | 2243.6 | 3017.7 | 2885.5 | 19748.6 | 13947.5 | 13266.6 | 9.24 | 249.24 |
| 31457280 | 94598 | 1248 | 296.5 | 404.6 | 293.4 | 3151.7 | 10562.4 | 12511.1 | 1.09 | 241.09 |
| 31457280 | 105 | 31 | 30.0 | 27.3 | 10.8 | 29.5 | 365.5 | 16820.9 | 0.00 | 0.42 |

- A dense result costs 1 to 1.7 times the plain array (2.5 times when it is full and in cache), for checking the run and recording the touches. Its `local` is free.
- A thin one costs 1 to 3 ns a value, and 0.3 µs and under 100 bytes for a span with one value. With `local` it costs what the plain array does.
- With very few values and a fill of zero, `local` takes fresh small pages and writes only the touched ones: 0.4 MiB for 3e7 cells.
  With any other fill it must write the whole slice.
- The first block of 240 MiB took 0.66 s here, nearly all in the first touch of a virtual machine's pages. Later ones took 29 ms. That is the case for the recycler.

## A wrong guess

We recycled only the dense array, and trusted `malloc` with the packed values. Timed in one process, that looked right: 1.6 ms to insert 940,000 values.
In a fresh process it took 9.2 ms in every round, because `malloc` gave the memory back to the kernel each time. Now that vector is recycled too, and it takes 2.2 ms.
It is the difference between the two columns of memory that exceeds 1.6%: one such vector for a rank, not one for each block.

## Limits

- A span takes about 60 bytes of directory. The 2% hold for ranges of 2,048 values or more.
- The recycler keeps one size. A job that alternates between two layouts faults its arrays in afresh.
- `try_local` fails only if the kernel refuses the mapping. Under a container's limit, or with unlimited overcommit, filling the slice can still get the process killed.
