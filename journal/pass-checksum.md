# A cheap checksum of each pass

**Decision.** Hash each block of 128 entries with NH (Black et al., UMAC) under two sets of keys, beside a plain sum of the positions and one of the words.
By itself this takes a write of full-size Tidewater from 59.8 ns to 50.0 with AVX2. The code is `source/checksum/`, in safe Rust that the compiler vectorises.

| option | a change to one index or value | other changes get past | ns an entry: AVX2; AVX-512 | |
|---|---|---|--:|---|
| two chained `mix` in 16 lanes, as at 152685a9 | always shows | about 2^-64, assumed | 1.55; 0.77 | replaced |
| one NH | can get past | 2^-32 | 0.30; 0.18 | too weak |
| two NH of each batch, with a key added to each half | can get past | 2^-64 | 0.60; 0.34 | the design notes' trial |
| the same, with one 64-bit addition of the key | can get past | 2^-64 | 0.46; 0.27 | loses the certainty |
| that and the plain sums | always shows | 2^-64 | 0.51; 0.29 | depends on where batches end |
| **that, in blocks of 128 whatever the batches** | **always shows** | **2^-64** | **0.51; 0.30** | **chosen** |
| the same in blocks of 256 | always shows | 2^-64 | 0.48; 0.28 | 8 KiB of keys in the first-level cache, for 4 |
| one NH, a running sum of it as in Fletcher's, and the plain sums | always shows | about 2^-60, calculated | 0.37; 0.44 | weaker, and slower with AVX-512 |

Those times are of the loop alone, on 128 cached entries: the median of three runs, each the best of 200, on a busy AMD EPYC of family 26. That program was not kept, and only the first and
the chosen option were built into the library. A batch that straddles two blocks costs 0.58; 0.54. With no more than SSE2 the cost fell from 3.1 to 0.87 (one run).

## The problem

An input of several passes must be the same in each, or writes are doubled or dropped. So every pass hashes every entry, before it filters.
[Bug 15's fix](bug-15-weak-checksum.md) did that with four 64-bit multiplications an entry, in a chain, and AVX2 makes each of those from three 32-bit ones.
A profile on a Xeon gave it 15.5 of a write's 65 ns, at 8 passes.

## What it guarantees

| | before | now |
|---|---|---|
| one index or one value changes | always shows | always shows |
| both of one entry change | all but about 2^-64 | always shows |
| several change within a block | about 2^-64, if `mix` is as good as random | at most 2^-64 over random keys, by NH's proof |
| changes in several blocks | the same | the same bound or better, if `mix` is as good as random |
| zeros at the start, in another count | left no trace; the count was compared beside it | show, and the count is still compared |
| the same entries in other batches | equal only if cut at multiples of 16 | always equal |
| changes chosen to suit the constants | can get past | can get past |

NH adds a key to a word and multiplies the two halves. We add the key as one 64-bit number, so the lower half may carry into the upper. The proof survives that:
it fixes one half of the key and with it the carry, and holds for any difference in the other half.
The keys are constants, so "over random keys" means: for changes that were not made with the keys in mind. The checksum guards against a program's mistakes, and not against the program.
As before it sees entries after the combiner, so changes that leave the combiner's exact sums as they were don't show, and don't change the result.

## The roofline

Four entries take 18 AVX2 operations: for each of four products an addition of the key, a shift, a multiplication and an addition, and two more for the plain sums.
At four a cycle that is 1.1 cycles an entry, or 0.3 to 0.45 ns between 3.7 and 2.5 GHz (calculated). The loop takes 0.51 on a busy machine. Its six loads are not the limit.

So **the checksum still costs about 4 ns a write** at 8 passes (calculated from the loop; not profiled in place). A faster loop can gain at most 1.6 of them.
The rest needs fewer passes, or hashing the caller's own 12 bytes a write in place of 16 widened ones. Neither was done.

## Measured

32 virtual AMD cores of family 25, without AVX-512, that ran nothing else. Each pair of versions ran alternately, three times, and all runs are given in their order.
Stars mark runs in which the virtual cores waited 4 to 11 s in all for real ones; the others waited 0.5 to 3. Without the starred runs the conclusions are the same.

`report_cost_of_a_write`, user ns a write. Every run had 8 passes and sent 1,608 MB.

| what differs | before | after | ratio of medians |
|---|---|---|--:|
| **the checksum alone:** 7666e849, 621c554f | 59.5, 59.8, 62.1 | 49.8\*, 50.0, 51.4 | **0.84** |
| the new build profile and the fixes, without it: 152685a9, 0c49378a | 60.2, 61.4\*, 59.7 | 55.9, 59.5, 58.3\* | 0.97 |
| all: 152685a9, 621c554f | 61.8\*, 62.2, 58.5 | 51.8\*, 50.1, 51.1 | 0.83 |

The trial program of the design notes, which has no plan, commit or faults, took 15.7, 15.4 and 15.9 beside the last row. **We are at 3.3 times that, from 3.9, and the aim of 1.5 is missed.**
In the last row the aggregator took 16.2, 15.8 and 16.1 ns where 152685a9 took 15.5, 15.2 and 14.2, and the merger 4.6 for 5.8. The second row shows both shifts too, and they were not traced.

Whole rounds of 32 ranks on 8 pretend hosts, bare, with 5e6 writes a rank. Each figure is a run's median of five steps, in ms. No checked cell was wrong.

| what differs | workload, budget | passes | before | after | ratio of medians |
|---|---|--:|---|---|--:|
| the checksum alone | storm, 32 MiB | 7-8 | 646, 630, 610 | 589\*, 579, 546 | 0.92 |
| | zipf, 32 MiB | 5 | 601, 648, 595 | 596\*, 589, 554 | 0.98 |
| | storm, 256 MiB | 1 | 369, 405, 334 | 370\*, 302, 315 | 0.85 |
| all but the checksum | storm, 32 MiB | 6-8 | 563, 697\*, 578 | 587, 605, 617\* | 1.05 |
| | zipf, 32 MiB | 5 | 590, 581\*, 585 | 577, 616, 665\* | 1.05 |
| all | storm, 32 MiB | 6-8 | 646\*, 623, 601 | 609\*, 583, 572 | 0.94 |
| | zipf, 32 MiB | 5 | 647\*, 592, 588 | 562\*, 572, 577 | 0.97 |

**These prove little.** An input of one pass has no checksum, so the third row should show 1.0, and its 0.85 is the noise of such runs. The others are within it.
Not timed: real hosts, slow links, the bindings, and the whole library with AVX-512, where the old checksum cost half as much and the gain will be less.

```sh
COSCATTER_SIMD=avx2 cargo test --release --package coscatter-data --lib report_cost_of_a_write -- --ignored --nocapture
COSCATTER_DURABILITY=bare COSCATTER_BUDGET=32MiB coscatter run -n 32 --hosts 8 -- coscatter bench storm --writes 5e6 --steps 5 --json
```

At 152685a9 the report is in `coscatter-core` and ignores the setting, which makes no difference on a machine without AVX-512.

## Wrong guesses

- **That the checksum was a quarter of the time everywhere.** On these AMD cores a sixth went, and about a fifteenth stays.
- **That indexing would vectorise as well as zipping.** The first loop over blocks indexed its keys, and took 0.40 to 0.44 ns with AVX-512, where zipped slices take 0.30.
  Probably a bounds check stayed, and made the compiler leave the last entries of each block to scalar code.
- **That callbacks can cut their writes differently in a later reading.** `Chunk` copies them into buffers of one size, so the engine never sees a callback's own cuts.
  Blocks that ignore the batches were kept all the same: they cost nothing on whole batches, and no cut that the old checksum bore can now fail a round.

## Tests

Bug 15's test is unchanged but for a comment. The new ones in `checksum/tests.rs` make a change at every pair of places among 293 entries, in six inputs, and ask that *each* NH shows it:
swapped writes or values, flipped signs and high bits, an amount moved between entries, zeroed stretches and rotations. Others build a change that gets past one NH, and cut batches at every length.
One in `scatter/tests/on_demand.rs` has such changes fail whole rounds.

Seven faults were planted, and each failed a test: one NH twice, no plain sums, no mixing between blocks, no keys, the same keys for positions and words, keys that restart with each batch, and no product.
