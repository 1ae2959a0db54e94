# The encoding of runs: Rice-coded columns

## The problem

On a throttled link a step takes as long as its bytes. The floor counts 64 bits for an entry and nothing
for its index, while a plain entry takes 96. Headers and TCP need room too, so to come near the floor an
entry and its index together must take less than a bare double.

## Options

Commit 35921d3 has all of these, the rivals in `examples/combine_speed/rivals.rs`. The command is
`cargo run --release -p coscatter-core --example combine_speed`. Runs come from lots of 65,536 slots, with
Tidewater's masses. *Sparse* is 0.05 writes a slot, as a host sends. *Dense* is 3.5, as in a block's copy. Times are
for sparse runs, in ns an entry, the best of 7 passes on a shared Xeon. They move by about 10%.

| slots | values | bits: sparse | dense | sparse, 1% zeros | encode | decode |
|---|---|---|---|---|---|---|
| plain | plain | 96.1 | 96.0 | 96.1 | 0.2 | 0.3 |
| Elias-Fano | plain | 70.4 | 66.0 | 70.4 | 2.1 | 2.9 |
| bit-packed gaps | bit-packed | 64.6 | 59.1 | 71.2 | 3.3 | 2.4 |
| Elias-Fano | bit-packed | 62.8 | 59.0 | 69.4 | 4.1 | 3.7 |
| **Rice gaps** | **Rice** | **60.9** | **54.8** | **60.5** | 4.0 | 2.9 |

The rivals are plain scalar code that checks no input, and a SIMD bit-packer would be faster than ours.
It would not be smaller.

**We chose Rice.** It is 3% smaller than the best rival on sparse runs, 7% on dense ones, and 13% once a
zero appears. A bit takes 10 ns at 100 Mbit/s and 1 ns at 1 Gbit/s, so 35 bits saved for 7 ns pays up to about
5 Gbit/s for each core (calculated). On faster links plain entries would win.

We did not build a Huffman or ANS coder. From a histogram of the top 16 bits of about 200,000 such sums,
and the density of slots, we calculate an entropy of 60.5 bits for sparse runs and 54.5 for dense ones. At most 0.7% is left.

## How it works

- A column holds the low bits of all its numbers, then their high parts in unary. The split follows
  from the mean, which bounds the unary part, so there are no escape codes. If plain packing is shorter, it is used.
- Slots are gaps. In a dense run the holes are coded instead.
- A float's bits are nearly its logarithm, so the distance from a pivot covers exponent and fraction
  at once. Trailing zeros that all values share are dropped, which makes f32 and whole numbers cheap.
- Zeros are listed apart, since each lies a thousand binades from the rest. Signs are sent only if they differ.
- A remainder is sent as its main entry's index, its depth below that word, and its few digits.

The same command, on main:

| sparse runs of | bits an entry | bits a remainder | encode | decode |
|---|---|---|---|---|
| masses | 60.9 | 12.8 | 4.8 | 3.1 |
| masses of either sign | 61.9 | 13.5 | 5.1 | 3.4 |
| f32 masses | 31.9 | 13.0 | 4.3 | 3.1 |
| counts: sums of 1.0 | 6.9 | | 2.9 | 2.2 |
| integers under 16 | 10.4 | | 2.8 | 2.3 |
| values over 2,000 binades | 69.0 | 73.7 | 5.5 | 3.8 |

## What changed on the way

- The first version took 11.3 ns to encode and 5.7 to decode (0cd5074). Joining eight short codes before
  each write, reading unary a byte at a time from a table, and AVX2 with BMI2 gave 4.6 and 3.1 (a1b134b). With
  the check in `cpu.rs` switched off, so that only baseline x86-64 is used, that commit takes 6.7 and 4.6.
- BMI2 alone did nothing for the decoder (5.8 ns). Its one loop over both halves of a column had run
  out of registers. Two simple loops beat the fused one.
- The pivot was always the greatest value at first. Sums bunch in the middle, so now a sample of 63 chooses
  between the greatest and the median: from 61.01 to 60.91 bits when sparse, and from 55.21 to 54.79 when dense. The
  sample sometimes chooses badly: values over 2,000 binades went from 68.84 to 68.99.
- A dense constant run would take a few bytes whatever its length, so a few bytes from a peer could claim
  gigabytes. Runs are padded to one bit an entry, and the decoder refuses more than that.
- Columns are now coded 256 numbers at a time on the stack. Short codes are joined in a tree of vector steps, and wide ones are prepared
  by vectors and stored without waiting for each other. The bytes are the same, which a test pins. On a busy Zen 5, sparse masses went from
  3.8 to 3.1 ns to encode and from 3.0 to 1.7 to decode (3.8 and 2.4 with AVX2 alone); a dense run without remainders from 2.9 to 1.8 and from 2.0 to 0.8.
  We aimed at 2 ns each way. What is left of encoding is spread over many passes. Remainders, zeros and holes still take a list from the heap for each run.
- The numbers of a column are now listed once, on the heap. Making them again for each of three passes, as f0a14ea does, [saved nothing](smaller-data-path.md).

## Why or, max and min were slower than sum

`bench/throttled 64x4 100 storm --writes 4e5 --op OP`, medians of 3 or 5 steps, on a shared machine. It was not the cores.

| | busiest link, MB | seconds |
|---|--:|---|
| sum | 10.7 | 1.14, 1.12, 1.13, 1.09, 1.10, 1.12 |
| or, as numbers | 12.2 | 1.25 |
| **or, as lists of ones** (f18392e) | 5.8 | 0.65, 0.68 |
| max, with lots as wide as it can afford | 10.5 | 1.22, 1.21, 1.16, 1.16, 1.13, 1.15 |
| **max, with the lots of a sum** | 10.6 | 1.08, 1.05, 1.08 |

- **Or was bytes.** A flag in any of 64 places is a 64-bit number, and a mass takes 55. Now a run of integers with few ones
  lists them, at about 7 bits each. Random words still take 64 bits, and no code can make those as quick as masses.
- **Max was sweeps.** We took it for noise, until it had lost six times out of six. Its accumulators are small, so it got wider
  lots and fewer sweeps. Presumably more of each block's copy was then left to the end. Now all operations get the same lots.

## What falls short

- We aimed at 3 ns to encode, and take 4.8.
- One huge outlier among small integers lengthens its whole column, because the split follows the mean.
- The components of a cell share one column. If they lie many binades apart, each costs a few bits more.
- A run of one mass takes up to 17 bytes, against 10 plain.
