# Bug 35: a Python rank stayed after Ctrl-C, and a second waiter got an error

**Found by** the review that opened this round.

**How it showed.** After Ctrl-C in `outcome` ended a `with` block, the others waited for a rank that looked alive. One of two threads that waited for a round got a `UsageError`.

**Cause.** The call went on in a thread of its own, which held the world. A round's result was stored only after its lock had been released.

**Fix.** `outcome`, `open`, `grid`, `refuse` and `close` run on the caller's thread, and Ctrl-C gives them up as a deadline does (`desk/interrupts.rs`). The end of the block stops the engine,
whoever holds the world. The outcome is stored under the lock, and every waiter gets it, a failure too.

**Cost.** Not measured.

**Tests.** `a_rank_leaves_after_ctrl_c_in_outcome`, `a_rank_leaves_though_another_thread_is_in_a_call` and `every_thread_that_waits_gets_the_outcome` in `waits.py`. All fail without the fix.
