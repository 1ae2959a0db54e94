# Bug: a caller with a stack of 32 KiB crashed in a brief round

**Found by** the review that opened this round.

**How it showed.** SIGSEGV in a scatter that was called from a thread with a stack of 32 KiB.

**Cause.** In a brief round the waiting caller drives the engine, whose turns need more than that.

**Fix.** A caller drives only if it has 128 KiB of its stack free. On a stack that the C library does not know, such as a
coroutine's, it never does. The engine's own thread then does the work.

**Cost.** Such callers' brief rounds take two more hand-offs between threads. Not measured.

**Tests.** `a_small_stack_is_enough` in `bindings/tests/test_hosts.py` joins, scatters, reads and closes on 32 KiB. It failed without the fix.

## Coroutines

**Found by** a tester of the clients. A call from a coroutine took 33 KB of its 32 KiB, and overwrote the memory below.

**Cause.** Any address within the C library's bounds of the thread's stack counted as that stack. Under `ulimit -s unlimited` those reach down to the heap, which later grows into them.

**Fix.** Only the top 64 GiB count. It costs nothing. `test_a_coroutine_keeps_to_its_stack_where_the_threads_own_has_no_limit` failed without it.

**Still open.** A coroutine's stack that is a local array does lie in its thread's, and no address tells them apart. A cure would be a stack of the library's own, or no driving by callers at all. Neither was tried.
`known_issue_a_coroutines_stack_that_lies_within_its_threads_passes_for_that` in `threads.rs` was expected to fail. [The first cure](callers-stack.md) has since replaced all of this.
