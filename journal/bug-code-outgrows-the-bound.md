# The fixes' own code broke the memory bound

**Found by** `test_a_small_budget_keeps_to_its_bound_with_the_shared_librarys_code`, before any release had it.

**How it showed.** With the least budgets, ranks were up to 141 KiB over their bound.

**Cause.** The library's text had grown from 12.6 to 13.4 MB, by `size`, and its pages count.

**Fix.** A release compiles most crates as one unit, which gives 12.6 MB again. In two runs at each of the two budgets, the fullest rank was then
at least 679 KiB under the bound, where that of 0.2.0 is 619. The bound is unchanged.

**Tried first.** One unit for all crates gave 11.8 MB, but the join then overflowed a stack of 32 KiB. The times below and in [the list](bugs-since-0.2.md) are of that build.

**Cost.** A release build of the command took 112 s on 32 cores, where 0.2.0's took 57, in one run each.
