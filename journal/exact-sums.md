# Exact sums: a list, then pairs of doubles, then limbs

[Two integer limbs](integer-limbs.md) have since replaced the list and the pairs. What this page calls limbs is now called planes.

**A tile's writes wait in a list while they are few, go to a pair of doubles for each slot when they are many,
and to planes of integer digits if their exponents lie too far apart for pairs.** No rank needs to agree on a scale.

| stage | when | bytes a slot | how it leaves |
|---|---|---|---|
| list | up to a write for every 4 slots | 20, mostly untouched | sorted by the ranks of a bitmap, into pairs that lie side by side |
| pairs | beyond that | 20 | a scan of all pairs |
| limbs | once pairs have left a term over for every 32 slots | 20, and 8 for each 56 binades in use; at most 332 | rounded 64 slots at a time |

## The problem

A retry must give the same answer, and a cell must equal the sequential combine of its writes. But
float addition is not associative, and our writes meet in an order that depends on the plan, the
number of ranks and the network. The MPI and PETSc versions that we race against leave about 3.7M of
`storm`'s 20M cells different from the correctly rounded sum (carried over from the design notes).
So every merge must keep the exact sum, and only the owner may round, once.

## Why pairs

1. **A pair of doubles**, added to with TwoSum. What one double cannot hold travels as one more write.
2. **i128 fixed point.** One integer addition a write, but all ranks must first agree on a scale.
3. **A 272-byte fixed-point number** for every slot. It holds anything, but a lot of 65,536 slots
   would take 18 MB (calculated) and leave the cache. It was the fallback at first.

Carried over from the design notes, for a block of 1M cells, in ns a write: plain f64 1.3; a pair 15-20,
5-10 with prefetch, 2-4 in cache; i128 18-22 without prefetch. With 12,000 terms a cell, a pair left no
remainders for masses spread over 20 more binades, 1% at 40, and 64% at 120. That is why we merge a
cache-sized lot at a time, and why there is a fallback.

We built the first two. Commit 35921d3 still has the i128 version, in `examples/combine_speed/rivals.rs`.
There, `cargo run --release -p coscatter-core --example combine_speed` gave these times for adding to one
lot, in ns a write. They are the best of 7 passes on a shared Xeon, and move by about 10% between runs.

| values, writes per slot | wrapping u64, for scale | pair | i128 | writes that do not fit i128 |
|---|---|---|---|---|
| masses, 0.05 | 1.4 | 3.0 | 3.6 | under 0.01% |
| masses, 3.5 | 2.3 | 4.1 | 4.9 | under 0.01% |
| 2,000 binades, 0.05 | 1.4 | 3.1 | (1.0, skipping them) | 97% |

The i128 version was given its scale for free, and only counts the writes that do not fit. It was
not tuned as the pair later was, so the fair comparison is at 0cd5074, where neither was: adding took
3.3 ns for the pair and 3.7 for i128, and draining took 13.6 and 10.9.

**We chose the pair.** Speed is a draw. What decides is that the pair needs no agreement before the first
write, and that one tiny or huge value costs one slot, not the round's scale. i128 would need the
fallback too.

## How it works

- A pair is added to with TwoSum, four at a time with AVX2. What it cannot hold goes to a list, and the pair carries on.
- The low double is stored negated. After any addition it is then not +0, so zero bits mean "untouched" and adding marks no bitmap.
- A streak of writes to one slot is summed in registers. In memory, each would wait for the one before.
- A plane holds one 56-bit digit of every slot, and carries only when an `i64` would overflow. Planes are handed out as exponents
  ask for them, so nothing moves when the range widens. When the caller's limit allows no more, terms stay in the list.
- An infinity or NaN lives in its slot's pair, so a flood of them takes no memory.
- A drained slot is one main word and its remainders, 43 words at most. A part at or beyond 2^1024
  travels in the payload of a NaN, so overflow on the way does not count.
- An f32 sum is rounded to an odd double first, and then to f32. Rounding to nearest twice is wrong.

## What it costs

`cargo run --release -p coscatter-core --example combine_speed`, on AMD Zen 5 with AVX-512. The writes come from DRAM, in pages.
*Before* had a table of pairs, a bitmap, and a boxed 272-byte number for each slot that outgrew its pair; it ran beside the new code, under the
same program. The machine's 32 cores had a load of 40 to 70, and runs differed by up to twice. So these are the lowest figures seen,
and none is from a quiet machine. Adding and draining are in ns a write, a dense finish in ns a slot.

| 32K slots, 5 writes a slot | add: before | now | dense finish: before | now |
|---|--:|--:|--:|--:|
| masses | 2.5 | 1.8 | 2.7 | 0.6 |
| masses, as a run in the cache | 2.2 | 0.8 | | |
| zipf | 2.5 | 2.0 | 2.4 | 0.7 |
| one slot | 7.0 | 1.5 | 0.4 | 0.9 |
| sorted | 4.4 | 5.1 | 3.5 | 0.9 |
| either sign, 200 binades | 45 | 6.7 | 196 | 9.3 |
| the same, 50 writes a slot | 24 | 5.5 | 270 | 12 |
| 2,000 binades | 35 | 12 | 260 | 76 |
| f32 masses | 2.3 | 2.1 | 4.0 | 0.6 |
| max; or; integer sum | 2.2; 1.8; 1.6 | 1.5; 1.3; 1.3 | 3.0; 2.2; 2.0 | 0.4; 0.4; 0.3 |

| 64K slots, masses | add and drain: before | now | remainders a slot, before and now |
|---|--:|--:|--:|
| 0.03 writes a slot | 6.4 | 4.6 | 0.012 |
| 0.05 | 5.6 | 4.4 | 0.020 |
| 0.1 | 9.3 | 5.0 | 0.039 |
| 0.5 | 5.9 | 4.2 | 0.184 |

A tile of 64K slots with one write takes 0.3 µs to add and finish. With AVX2 alone the masses' figures are within 1.3 times these;
rounding limbs takes twice as long. Sums over 200 binades drain as 0.8% more bytes than before, because limbs are cut toward zero
where a pair was rounded to nearest.

Adding from DRAM takes twice as long as from the cache, so memory is the limit there. Sorted input is no faster than
before: nearly every group of four repeats a slot, and is added one by one.

## Wrong guesses

- **That eight lanes would beat four.** With AVX-512 and `vpconflictd`, adding took 2.1 to 2.2 ns against 1.8 to 2.0 beside it, and 0.87 against 0.77
  in the cache. Pairs are loaded and stored one by one either way. We removed it.
- **That sorting by ranks would be far cheaper than a table.** The first version listed the bitmap's ones and sent ranks through the vector
  adder, and was no faster than the table. It wins a fifth to a half since one scalar loop finds the rank, notes the slot, and
  stores a first term without adding. Splitting that loop in two made it slower again.
- **That `vpcompressd` lists a bitmap quickly.** Four of them a word were the hottest loop of a sparse drain. One `vpcompressb` a word is quick.
- **That limbs could be rounded slot by slot.** That took 32 ns a slot. With digits balanced around zero there is no branch, so 64 slots go at once.
- **That pages should be fetched only into the second-level cache.** Adding took 2.7 ns against 2.2.
- **That ordinary masses never outgrow a pair.** Among 1.2M squares of uniform numbers a few are about 2^-40 of the largest, too small to share
  a pair with a sum of 12,000. Hence the list of leftovers: a few of them must not cost a tile its pairs.

We did not try non-temporal stores for a dense finish. With its output fetched ahead it is under 1 ns a slot.

## How we know that it is right

`cargo test -p coscatter-core --test combine` sends awkward values through random trees of merges and encodings, with tiles of
several sizes and limits on memory, and with each set of instructions that the processor has. The reference adds big integers, writes the sum out in
decimal, and lets the standard library's parser round it, so it shares no rounding code with ours.
We broke the sums in five ways, and the tests caught each: the sign of the lower digits ignored, a lost carry, no sticky bit,
a leftover left under its rank, and a repeated slot missed within a group.
It has run only on x86-64.

## Wide sums at the aggregator

**Problem.** An aggregator's table had 72 bytes a slot, and was drained whenever the terms that did not fit had piled up. Sums over thousands of binades
therefore crossed the link almost unmerged. [The outside check](changed-tests.md#the-outside-check-once-at-24b33ad) found it, as a late commit. No test had counted the entries of wide sums.

| that seed's round, one run each | seconds |
|---|--:|
| as it was | 8.5 |
| 16 passes before streaming (a wrong guess) | 10.2 |
| every combining table holds any sum | 5.3 |
| only the aggregator's, with smaller tiles to pay for it (bd3e039) | 4.5 |
| tiles as they were, and a wide table only if room is left | 8.6: none was |
| **tiles as they were, and a wide table whenever the plan's exponents need one** | 5.4 |
| the first data path, without faults | 4.2 |

Smaller tiles would cost every float round, and sent even input to the sorter in two tests. The last changes nothing for narrow values. The table's room comes from the
merger's band and moved ranges, and if that is not enough, the source does not combine. One outlier makes a whole round wide; what that now costs was not timed.
