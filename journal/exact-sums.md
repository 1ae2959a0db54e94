# Exact sums: pairs of doubles

## The problem

A retry must give the same answer, and a cell must equal the sequential combine of its writes. But
float addition is not associative, and our writes meet in an order that depends on the plan, the
number of ranks and the network. The MPI and PETSc versions that we race against leave about 3.7M of
`storm`'s 20M cells different from the correctly rounded sum (carried over from the design notes).
So every merge must keep the exact sum, and only the owner may round, once.

## Options

1. **A pair of doubles**, added to with TwoSum. What one double cannot hold travels as one more write.
2. **i128 fixed point.** One integer addition a write, but all ranks must first agree on a scale.
3. **A 272-byte fixed-point number** for every slot. It holds anything, but a lot of 65,536 slots
   would take 18 MB (calculated) and leave the cache. We built it only as the fallback.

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

- A term that does not fit the pair moves that slot to the wide number, until the next drain. The pair
  is then set to NaN, so that the one test on the common path (was anything lost?) also catches wide slots,
  infinities, NaN and overflow.
- A drained slot is one main word and its remainders, 43 words at most. A part at or beyond 2^1024
  travels in the payload of a NaN, so overflow on the way does not count.
- An f32 sum is rounded to an odd double first, and then to f32. Rounding to nearest twice is wrong.
- The worst case is 313 bytes a slot: 16 for the pair, 8 for a pointer, 288 for the wide number and its
  allocator's header, and a bit to mark the slot. A test reaches it.

## What it costs

The same command, on main. With masses at 0.05 writes a slot: add 3.2 ns, drain 3.5, finish 2.8. With
3.5 writes a slot spread over 2,000 binades most slots go wide: add 31 ns a write, drain 68 ns an
entry, and a slot sends 3.6 entries. Exactness also costs bytes: remainders add 0.25 bits an entry at 0.05
writes a slot, 0.5 at 0.12, and 7.6 at 3.5. A finished block has none.

Since c2f07f0 four terms are added at a time with AVX2, if their slots differ: add 2.2 ns, from 3.2. Plain `f64` takes 1.3.
The compiler did not find that form by itself (2.5 against 2.2 in a throwaway program, where one at a time took 2.7).
Marking slots with bytes in place of bits was slower (3.0).

## Wrong guesses

- We thought that the arithmetic would be the cost. It was the drain, at 14 ns an entry: a loop over a
  bitmap's ones, mispredicted once a word, and a general path for every slot. Listing the ones in fixed
  strides, and counting a remainder in place of branching on it, brought that to 3.5 (a1b134b).
- We thought that ordinary masses never outgrow a pair, and wrote a test that said so. It failed: among 1.2M
  squares of uniform numbers a few are about 2^-40 of the largest, too small to share a pair with a sum of
  12,000. The test now says that at most 5% of such slots go wide.

## How we know that it is right

`cargo test -p coscatter-core --test combine` sends awkward values through random trees of merges and
encodings. The reference adds big integers, writes the sum out in decimal, and lets the standard library's
parser round it, so it shares no rounding code with ours. We broke the sums in five ways, and the tests
caught each: no round-to-odd, ties toward zero, no step back from an overshoot, a lost upper overflow word,
and a dropped remainder.
