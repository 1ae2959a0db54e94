# Bug 19: with a budget over 1.3 TiB, writes were lost

**Found by** the review that opened this round.

**How it showed.** In a unit test with prepared buffers, the write to the last cell of 2^43 was gone, and the conservation check balanced.

**Cause.** The number of partitions grew with the budget, and their cursors count in 32 bits.

**Fix.** A pass has at most 2^20 partitions, for gathers too, and an assertion holds the cursors to that. The pool's 32-bit places were capped already.

**Cost.** Beyond a budget of about 11 GiB, more budget gives no more partitions. Not measured.

**Tests.** `a_vast_budget_loses_no_write_to_the_last_tiles_of_a_vast_array`, in `exchange/source/tests.rs`. It failed without the fix.
