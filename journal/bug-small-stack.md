# Bug: a caller with a stack of 32 KiB crashed in a brief round

**Found by** the review that opened this round.

**How it showed.** SIGSEGV in a scatter that was called from a thread with a stack of 32 KiB.

**Cause.** In a brief round the waiting caller drives the engine, whose turns need more than that.

**Fix.** A caller drives only if it has 128 KiB of its stack free. On a stack that the C library does not know, such as a
coroutine's, it never does. The engine's own thread then does the work.

**Cost.** Such callers' brief rounds take two more hand-offs between threads. Not measured.

**Tests.** `a_small_stack_is_enough` in `bindings/tests/test_hosts.py` joins, scatters, reads and closes on 32 KiB. It failed without the fix.
