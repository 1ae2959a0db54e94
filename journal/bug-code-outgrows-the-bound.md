# The fixes' own code broke the memory bound

**Found by** `test_a_small_budget_keeps_to_its_bound_with_the_shared_librarys_code`, before any release had it.

**How it showed.** With the least budgets, ranks were up to 141 KiB over their bound.

**Cause.** The library's text had grown from 12.6 to 13.4 MB, by `size`, and its pages count.

**Fix.** A release compiles most crates as one unit, which gives 12.6 MB again. In two runs at each of the two budgets, the fullest rank was then
at least 679 KiB under the bound, where that of 0.2.0 is 619. The bound is unchanged.

**Tried first.** One unit for all crates gave 11.8 MB, but the join then overflowed a stack of 32 KiB. The times below and in [the list](bugs-since-0.2.md) are of that build.

**Cost.** A release build of the command took 112 s on 32 cores, where 0.2.0's took 57, in one run each.

## Why the 7 MiB stay

The bound's part for code was once 5 MiB, and was raised twice after ranks were 105 and 209 KiB over it. Going back was weighed, with `bindings/tests/programs/peak.c` on 8 ranks of a release build:

| budget | the fullest rank's margin in two runs, KiB | the same with 5 MiB |
|---|--:|--:|
| 8,300 KiB | 755 | -1,293 |
| 10 MiB | 655 | -1,393 |
| 14 MiB | 3,595 | 1,547 |
| 24 MiB | 6,935 | 4,887 |
| 32 MiB | 7,343 | 5,295 |

At the least budget, 5 MiB would give a bound of 13.3 MiB for this job, and the library's text and data are 12.1. That leaves 1.2 MiB for all stacks, buffers and tables, which take 2.4,
though this budget already gives up 6 of its 8.1 MiB to the code. So the old bound needs 1.4 MiB less code, or refuses budgets that are legal today.
One unit for all crates saves 0.8 MB and overflows the join's stack. Compiling for size [fitted](bug-42-small-budgets.md), but cost the bindings the vector loops.
From 14 MiB on, this job keeps to the old bound. A bound with two figures was not built, since no job that fills a larger budget was measured against it.
