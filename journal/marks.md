# One sifting for all passes

*This design is gone, and 841e17a is the last commit with it. [partitioning](partitioning.md) has what replaced it.*

## The problem

A rank of Tidewater reads its input five times, and [sifted](grouping.md) all 40 million cells each time. That was the largest item of a write's cost: about 88 of 310 instructions (calculated), and 11 to 15 ns of 62 to 77
on the intended machines.

## The options

| | instructions a write, calculated | |
|---|--:|---|
| sift in every pass | 88 | |
| test regular blocks by arithmetic, in vectors | 47 | Hot ranges still need the table, and uneven layouts gain nothing. Not built. |
| a byte for each write | | [Lost before](exchange.md#two-designs-that-lost): it took so much of staging that five passes became nine. |
| **a bit for each write and later pass** | 31 | Five planes take 25 of 124 MB, and five passes become six. |

The sieve now has a byte for each grain, and so tells eight passes apart at once. The first pass leaves each later one a *plane* of bits (`exchange/marks.rs`). Planes take at most a quarter
of staging, and a longer input is sifted again after every few passes. So the time still grows with the square of the input, but several times more slowly.

## What it gained

`cargo test --release -p coscatter-core --lib report_cost_of_a_write -- --ignored --nocapture` under `perf`, both builds at once on each of three busy Zen 5 machines. Ns a write:

| | before (8826714's staging) | ce07c71 |
|---|---|---|
| sifting, or picking and fetching cells | 10.8, 12.4, 14.6 | 4.8, 6.6, 5.7 |
| locating | 10.7, 12.3, 14.1 | 6.6, 9.2, 9.3 |
| all of the library | 62, 69, 77 | 48, 62, 64 |

Locating gained apart from the marks: its glance at a dozen cells now uses what the vector loop has found. On the Intel machine the whole went only from 54 to 51 ns, since a sixth pass
there waits for memory as long as sifting had.

Three variants were changed by hand, and ran beside ce07c71 on two machines: fetching exactly the values that will be used, the same as non-temporal, and spans four times as long.
None was better on both.
