# Bug 42: budgets up to 24 MiB passed the memory bound

**Found by** the review that opened this round, beyond what the guarantees listed.

**How it showed.** With small blocks and widely spread values, a rank took up to 14% more than its bound at 12 MiB, and 2% more at 24.

**Cause.** The library's code makes over 5 MiB resident. Only the pool paid for it, with 2 or 3 MiB, and all other holders kept their whole shares.

**Fix.** A budget of up to 24 MiB gives up 5 MiB more before it is shared out. That falls to nothing at 32 MiB, where the shares were seen to leave a tenth unused. Every budget that was legal still is.

That left budgets under 12 MiB, in a program that loads the shared library: its code was 8.6 MB, and at 8.1 MiB a rank was 1.3 MiB over. So the release build now links with fat LTO, and compiles all but the core for size.
Its code and constants are then 4.6 MB, and 5.6 MB with the tables for unwinding and relocation, which rounds don't read. Under 12 MiB up to 1 MiB more is set aside, for stacks and socket buffers.

| the shared library, at 8.1 MiB | code, MB | worst peak less the bound |
|---|--:|--:|
| thin LTO, for speed | 7.7 | +1.3 MiB |
| fat LTO in one unit | 6.1 | +0.6 MiB |
| fat LTO, the core for speed and the rest for size | 4.6 | -0.2 MiB |

A Rust program that links the crate is built with its own profile. It has the code of only those types that it uses.

**Cost.** Such budgets have smaller pools and windows, so they take more passes: 16 MiB now works as 11 did. At the least budget, links no longer stay full beside a slow host. From 32 MiB on nothing changes. The smaller code cost no time that showed: in three runs each, a bare storm step took 342 to 378 ms before and 311 to 384 ms after, and a C program's 192 to 229 and 224 to 247 ms. A release build takes two to three times as long.

**Tests.** `memory_stays_within_its_bound_with_small_budgets_and_blocks_that_add_little_to_it`, in the command's `tests/at_scale.rs`, and `bindings/tests/test_memory.py`, whose least budget was an expected failure until the code shrank. Both of the review's scripts pass.

Some tests chose a budget for the size of its buffers. Their budgets rose by what is set aside, so they have the very same buffers: the simulator's staged scenes (`small_budget_bytes`), `an_only_pass_that_overflows_after_all_keeps_nothing_that_no_checksum_covers` and `a_turn_is_bounded_and_every_link_gets_its_turn`. The simulator's seeds, the chaos test and all tests of the bound keep their budgets.

A tester of the fix found C programs at least 0.6 MiB under the bound from 8.1 to 12 MiB, with socket buffers, faults and up to 64 ranks a host. Python was 2.4 MiB under.
If the interpreter's growth during `import coscatter` is counted too, it was up to 79 KiB over at 8.1 MiB.
