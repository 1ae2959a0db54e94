# Bug 42: budgets up to 24 MiB passed the memory bound

**Found by** the review that opened this round, beyond what the guarantees listed.

**How it showed.** With small blocks and widely spread values, a rank took up to 14% more than its bound at 12 MiB, and 2% more at 24.

**Cause.** The library's code makes over 5 MiB resident. Only the pool paid for it, with 2 or 3 MiB, and all other holders kept their whole shares.

**Fix.** **In part.** A budget of up to 24 MiB gives up 5 MiB more before it is shared out. That falls to nothing at 32 MiB, where the shares were seen to leave a tenth unused. Every budget that was legal still is.

**Still open:** under 12 MiB, in a program that loads the shared library. Its code is 8.6 MB, of which the kernel maps 6.4 around the pages that are used, and the smallest
buffers take 3.6 MiB. So at 8.1 MiB a rank is 1.5 MiB over its bound; at 12 it is 0.7 under. Linking with fat LTO in one unit left 5.6 MB resident, and 0.65 MiB over.
What remains is to refuse such budgets, which programs now use, or to make the code much smaller.

**Cost.** Such budgets have smaller pools and windows, so they take more passes: 16 MiB now works as 11 did. At the least budget, links no longer stay full beside a slow host. From 32 MiB on nothing changes. Time was not measured.

**Tests.** `memory_stays_within_its_bound_with_small_budgets_and_blocks_that_add_little_to_it`, in the command's `tests/at_scale.rs`, and `bindings/tests/test_memory.py`, whose least budget is expected to fail. Neither was run without the fix; the review's script for `coscatter bench` failed before it and passes now.

Some tests chose a budget for the size of its buffers. Their budgets rose by what is set aside, so they have the very same buffers: the simulator's staged scenes (`small_budget_bytes`), `an_only_pass_that_overflows_after_all_keeps_nothing_that_no_checksum_covers` and `a_turn_is_bounded_and_every_link_gets_its_turn`. The simulator's seeds, the chaos test and all tests of the bound keep their budgets.
