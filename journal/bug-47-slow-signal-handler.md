# Bug 47: a slow signal handler silenced its rank

**Found by** the review that opened this round.

**How it showed.** In a job of brief rounds, a handler that ran for longer than the timeout had its rank named as *unreachable*.

**Cause.** The handler interrupted the caller while it drove the engine, with the engine's own thread locked out.

**Fix.** A caller blocks its signals while it drives, except those that faults raise. Siblings: it also does while it holds the lock of the
desk, of the queue of chunks, of the loan of its core, of the logs, or of the registry of descriptors (`signals.rs`). While it sleeps, signals come as before.

A handler can still hold up the engine if it interrupts `malloc`, or the few instructions in which the core puts a freed block or buffer
back on its list. Those locks are taken wherever a value is dropped, and I did not see it happen.

**Cost.** Two system calls each time that a caller takes one of those locks. A signal can wait for as long as a caller drives, which porting.md gives. Not measured.

**Tests.** `a_signal_handler_does_not_stop_the_engine` in `bindings/tests/test_hosts.py`: each of 300 handlers returns only when the engine has answered
another thread. It hung without the fix. `signals_are_blocked_for_just_as_long_as_the_lock_is_held` tests the new lock.
