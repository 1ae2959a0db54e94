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

## Still open: a handler that interrupts the allocator

**Found by** a tester of this fix, about once in 10,000 signals, mostly while a chunk of `scatter_from` grew.

**Cause.** The handler keeps the lock of the caller's malloc arena, which the engine needs to free what the caller allocated.

**What was tried.** A chunk now allocates with signals blocked, for two system calls each time (not measured). That is not enough: the tester's script
then stalled in `free`. To block signals round all of the library's allocations would still leave the program's own. A whole fix needs an engine that shares no
arena with the program, so an allocator of its own, which was not attempted. It costs a failed round, and no wrong answer was seen.

**Tests.** In `bindings/tests/test_hosts.py`: `test_no_handler_runs_while_a_chunk_allocates`, which failed without the change, and
`test_known_issue_a_round_goes_on_while_a_handler_interrupts_the_allocator`, which is expected to fail.
