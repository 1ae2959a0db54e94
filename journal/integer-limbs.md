# Exact sums in two integer limbs, and a merger that fetches ahead

**A slot is two 64-bit limbs under a scale that is private to its table, so a write is one 128-bit addition. Terms that do not fit are
listed, and if they are many the same memory becomes planes of digits. The merger lets nothing wait on purpose: it fetches slots 48 writes ahead.**
This replaces the list and the pairs of doubles of [exact-sums](exact-sums.md).

| question | options | chosen, and why |
|---|---|---|
| a slot | pair of doubles; **two limbs** | no TwoSum, and no test for a slot that repeats |
| when to carry | a scan of the table every 2^18 terms; **when a slot's low limb says so** | the cost does not grow with the table |
| the scale | agreed in the plan; **from 15 of the table's first terms** | rounds that start early have no plan, and a bad guess costs only time |
| wide values | a plane for each digit; **a slot's digits side by side** | one cache line a write, not two |
| many open tables | let records wait, and take a tile of them all; **fetch ahead** | as fast, with no memory and no late credit |
| the code of a run | a faster format; **the same bytes, fewer instructions** | slow links allow no more bytes, and blocks are stored in this format |

Unless it says otherwise, a figure is in ns, with AVX2, from a busy Zen 5 on which equal runs differed by up to twice.
Only figures in one row were taken in turn. The command is `cargo run --release -p coscatter-data --example combine_speed -- 1 avx2`.

## The limbs

A term is below 2^84 units, so 31 binades always fit. The top lies 8 binades above the greatest of the sample, and at most 16 above its median.
A sum stays below 2^103 units, so it is always exactly two doubles, and rounding needs no second case. That is why it is not 88 bits and 35 binades.

Each term moves one unit from the high limb to the low, which costs nothing since it is part of two constants. The low limb then counts the terms.
Zero means untouched, and bit 60 means that the slot must carry. The kernel keeps the `|` of what it stores, and looks at it once a batch.

| each change by itself | before | after | roofline (calculated) |
|---|--:|--:|--:|
| limbs: a write from DRAM, 5 a slot | 3.1 | 1.4 | 0.8 to read it |
| limbs: the same, sorted | 5.7 | 1.4 | |
| limbs, and adding a decoded run from its columns: an entry | 2.9 | 0.7 | 0.5 |
| limbs: add and drain, 0.05 writes a slot | 9.1 | 6.3 | |
| (code that did not change, in those two runs: encoding) | (5.7) | (4.0) | |
| rounding straight into the block, with no blend if the fill is zero: a slot | 2.1 | 1.2 | 0.4 to write it |
| the same for `f32`; for max | 4.4; 0.9 | 1.5; 0.5 | |
| **worse:** all writes to one slot | 1.5 | 3.5 | |
| **worse:** 200 binades at 0.05 writes a slot, add and round | 7.5 | 40 | |

The first run was the more disturbed, as its fifth row shows, so the first four gains are about 1.4 times too large.
Pairs summed a streak of writes to one slot in registers. Limbs wait for the last store, as a plain `+=` does, and we did not bring that code back.
The old list never added a slot's only term to anything, which is why it was indifferent to exponents.

## Wide values

Masses of either sign over 200 binades, 5 a slot.

| | add, a write | drain, a write | round, a slot |
|---|--:|--:|--:|
| a plane for each digit, rounded 64 slots at a time | 6.4 | 19 | 15 |
| digits side by side; one number of balanced digits rounds and splits | 4.2 | 13 | 18 |
| rounding by the highest three digits, unless that leaves doubt | | | 13, beside 21 |

The planes take over the limbs' memory, so a slot's claim for ordinary masses fell from 52 bytes to 36.
Digits are now consecutive. So an outlier in a table that is wide already costs all the digits between, where it cost two. The claim always counted those.

`bench/run 4x2 0 wide-values 5e6 8e6 5`, bare, on eight cores, with the new passes and exchange too. Three races, in seconds:

| the last release | now | the best MPI | times as fast as that |
|--:|--:|--:|--:|
| 0.58, 0.59, 0.60 | 0.145, 0.171, 0.146 | 0.173, 0.195, 0.171 | 1.19, 1.14, 1.17 |

The aim was 1.3. Of about 30 ns a write, adding to the planes takes 5, rounding 3, and waiting for other ranks 7 or more.
A tile's planes take 1.8 MB, so each write misses the second-level cache. Smaller tiles for wide rounds were not tried: tiles are chosen before any value is read.

## The merger

The plan was to let about 64 runs wait, and then take one tile of them all. We first timed the choices in a small C program with the same kernel:
eight processes at once, each adding records to its tables in turn. Two runs.

| open tables; a record | as they come | **48 ahead** | a list of half an entry a slot, as before | a list of 1.5, then the table read in order | one table, in the cache |
|---|--:|--:|--:|--:|--:|
| 16 MB; 2,900 entries | 8.3, 6.5 | 3.6, 2.1 | 9.3, 6.7 | 2.4, 3.1 | 1.0, 0.9 |
| 16 MB; 11,600 entries | 10.8, 8.4 | 3.8, 3.7 | 10.0, 8.7 | 3.0, 2.5 | 1.1, 1.0 |
| 16 MB; a sorted run of 2,900 | 3.8, 2.2 | 2.8, 1.2 | 5.4, 4.8 | 2.6, 2.1 | 1.1, 0.7 |
| 4 MB; a sorted run of 2,900 | 1.5, 0.8 | 1.1, 1.0 | 1.3, 0.9 | 1.3, 1.0 | 0.8, 0.7 |

The old pairs did fetch ahead, and with that the short lists take 4.1 and 2.8 in the first row. So they never paid.
Waiting wins about 1 ns in one row, for 15 bytes a slot and credit that comes back late. We removed the lists of streamed entries instead.
A slot of the band now costs 38 bytes, not 57, so a block of a million values is open as a whole under the default budget. One of two million is not.

## Encoding

An entry, in the cache; the least of 2,000 tries.

| | encode: before | after | decode: before | after |
|---|--:|--:|--:|--:|
| a host's sparse run | 3.1 | 2.3 | 2.1 | 1.2 |
| a hot tile, half remainders | 5.1 | 4.3 | 2.8 | 2.2 |
| a block's copy | 2.0 | 1.5 | 1.1 | 0.7 |
| five flags a word, from `combine_speed` | 14.4 | 7.1 | 13.2 | 5.0 |

The roofline is about 0.4 each way, and encoding is far from it. Its profile is flat: unary codes 30%, the two columns' low bits 20%, finding the pivot and the shape 20%,
remainders 10%, zeroing 6%. A Rice code needs the mean before its first bit, and so three passes. Seven-byte values with Elias-Fano slots need one, and 4.7% more bytes.

## The stored copy

`bench/run 4x2 0 calm 5e6 8e6`, stored less bare, by `perf`, for each cell: extracting and encoding 3.4, copies and zeroing 2.0, checksums 1.5, TCP about 2.5,
and two writes to memory files 3.5. That is 13, beside 10 for a program that stores plain doubles. The step grows by 33, since engines also wait for each other while a store's thread has their core.

`coscatter bench` pays about 10 more. It checks each step with small rounds, after which the store judges its large files to be of no use, and so faults in new ones.
A program that mixes large rounds with `keep` or more small ones pays the same. We left that as it is.

## Wrong guesses

- **That independent additions need no prefetch.** They do not in the second-level cache, which is all that `combine_speed` has. With a whole block open they took three times as long.
- **That a slot's digits could be carried and rounded in 5 ns.** It took 18, more than the vector code that it replaced. Hence the test on three digits.
- **That the compiler would vectorise groups of eight written as arrays.** It left packing scalar and made gathers of unpacking: 13% in all. Three kernels of intrinsics gave the rest.
- **That a slot could be cleared as it is read.** `finish` took 9.5 a word so, and 4.6 with a pass of its own. Presumably the next slot's loads waited for `memset`'s masked store.
- **That a sparse tile's wide terms should stay in the list,** where a slot's only term needs no rounding. Adding and rounding took 31 either way, since each misfit
  stops the kernel, and dense tiles lost 2 a write by widening later.
- **That the engine should write large blocks itself where the store is in memory.** Storing then added 18 to 37 ms to a step of 70 (seven runs, median 22), against 21 to 37 (median 27).
  Waking the store's thread every 4 MB gave 22 to 31. Neither is beyond the noise, and the first helps no disk.
- **That smaller claims could only help.** The wider band made the stock of spare tables larger, which was then freed to leave room for planes that never came.
  One round in five took fresh pages. Spares now go only when a table has really grown.

## How we know that it is right

The tests of [exact-sums](exact-sums.md#how-we-know-that-it-is-right) pass unchanged, and the digests of the format too. New ones add millions of the largest terms that
fit, and hold the three digits to the full rounding. They fail without the carry, and without the doubt.
A throwaway program also gave the old accumulator and the new the same 20,000 random histories: both float types, all three sets of instructions, limits on planes,
drifting exponents, cancellation, and partial drains. Every result had the same bits.

## Sparse wide sums, later

A table whose terms do not fit its limbs now lists all of them, while there is at most one for four slots. A radix sort in the limbs' memory orders them, and a slot's only term is its sum.
The earlier trial of this had left the limbs in use, so that each misfit stopped the kernel and each term read its slot.

| 200 binades, on a busy machine | before | after |
|---|--:|--:|
| 0.05 writes a slot: add and round, a write (7.5 before limbs) | 40 | 15 |
| a whole round, `4x2 wide-values 1e6 8e7`, a write: least and median of four (the release: 138, 357) | 182, 197 | 110, 114 |
| dense: round, a slot, with the highest digits found in a loop of their own, so that the rest vectorises | 13 | 8 |
| dense: add, a write, with digits fetched 32 ahead in place of a batch at once | 4.2 | 4.3 |

Finding single terms by two bitmaps, with no sort, took 18 ns, and 73 to drain: it still read each term's limbs.

The stored copy was looked at again, and left. It costs 17 ns a cell here: 5 to extract and encode, 5 in the store's thread, and 7 in TCP, copies and checksums.
Plain values would save the first 5, and add 2 by their 23% more bytes: 3% of a step (calculated). On 64 real hosts the mean rank waited 0.01 s for its seals, and none over 0.04.
The 0.4 to 0.7 s of *committing* there come after the seals, while the last host finishes and the votes travel.

On the quiet machine, `8x4 0 wide-values 5e6 3.2e7 3` ran bare at 0.87 times the speed of mpi-direct, in a build that seems to have taken its link for slow. Held to be fast, it ran at 1.56 times. Each is one race.
Three races of `4x2 0 wide-values 5e6 8e6` on the busy machine gave only 0.69, 1.15 and 0.97. Adding to the planes still takes 5.3 ns a write there, and rounding 2.1.

**A block that is a tenth full is behind MPI, whatever its values.** `4x2 0 storm 1e6 8e7` ran at 0.64 times its speed over 25 steps, and at 0.17 and 0.22 over the first five.
Such a block is dense, so it is filled and then copied to `out`, where MPI only clears its array. Each kept round first needs 80 MB of fresh pages too.
Keeping it packed would mend both, but the memory bound has room only for a sixteenth of a block in that form. Not built.
