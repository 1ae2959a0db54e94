# Bug 47: a slow signal handler silenced its rank

**Found by** the review that opened this round.

**How it showed.** In a job of brief rounds, a handler that ran for longer than the timeout had its rank named as *unreachable*.

**Cause.** The handler interrupted the caller while it drove the engine, with the engine's own thread locked out.

**Fix.** A caller blocks its signals while it drives, except those that faults raise. Siblings: it also does while it holds the lock of the
desk, of the queue of chunks, of the loan of its core, of the logs, or of the registry of descriptors (`signals.rs`). While it sleeps, signals come as before.

**Cost.** Two system calls each time that a caller takes one of those locks. A signal can wait for as long as a caller drives, which porting.md gives. Not measured.

**Tests.** `a_signal_handler_does_not_stop_the_engine` in `bindings/tests/test_hosts.py`: each of 300 handlers returns only when the engine has answered
another thread. It hung without the fix. `signals_are_blocked_for_just_as_long_as_the_lock_is_held` tests the new lock.

## A handler that interrupts the allocator

**Found by** a tester of this fix, about once in 10,000 signals, mostly while a chunk of `scatter_from` grew.

**Cause.** The handler keeps the lock of the caller's malloc arena, which the engine needs to free what the caller allocated, or for everything if they share an arena.

**Fix.** The libraries for C, Fortran and Python have a heap of their own (`allocator.rs`): the crate `dlmalloc`, behind a lock that is taken only with signals blocked.
Allocations of 2 MiB or more are mappings. Siblings: signals are blocked while a caller holds the lock of the spare blocks, and while `fork` holds that of the descriptors.

| option | |
|---|---|
| Block signals round the library's allocations | Tried. The program's own remain. |
| Never free on the engine what a caller allocated | Threads share arenas when there are many, or under `MALLOC_ARENA_MAX`. |
| **A heap of our own** | Built. |

A tester of this fix hung a rank with the program's own `pthread_atfork` handlers, since `fork` at first took the heap's lock. Now it takes none: a child that finds the lock held begins a new heap,
and never frees what it has of the old. `test_the_programs_own_fork_handlers_may_call_the_library` holds that.

The same tester found freed memory resident beyond the bound. The pages of a freed allocation of 128 KiB or more now go back to the kernel, at the price of page faults, which the times below leave out.
`test_results_that_have_been_dropped_do_not_stay_resident` holds that, and fails without it.

**A limit.** A Rust program has one global allocator, and a library that named one would clash with every program that does. So a Rust program with slow handlers must choose `coscatter::Allocator` itself.
`known_issue_a_round_goes_on_while_a_handler_interrupts_rusts_usual_allocator` is expected to fail.
The C library still uses `malloc` where one of our threads starts, looks up a name or lists a folder. That takes the lock of the thread's own arena, which is a caller's only if they share one.

**Cost.** Two system calls for each small allocation on a caller's thread, and one lock for all threads.
In a world of one in C, three runs each on a busy machine: a round of 10 writes took 75 to 107 µs of processor time, from 65 to 68, and one of 4e6 writes 36 to 41 ms, from 33 to 39. The peaks under small budgets did not rise.

**Tests.** In `bindings/tests/test_hosts.py`: `test_a_round_goes_on_while_a_handler_interrupts_the_allocator`, which was expected to fail before, `test_the_librarys_threads_need_no_malloc_once_they_have_started`,
and `test_no_handler_runs_while_a_chunk_allocates`, which now allows no call of `malloc` at all. All three fail without it. The two siblings have no test.

## Small results stayed resident

**Found by** a tester of the heap.

**How it showed.** 1,000 freed results of 120 kB left a rank 108 MiB beyond a bound of 17, and 10,000 of 3 kB left it 36 beyond.

**Cause.** The heap gave pages back only for allocations of 128 KiB or more. A lower threshold would not do, since results under a page free whole pages only together.

**Fix.** The heap counts how far its small allocations have fallen below their peak. Beyond what the budget sets aside for free memory, plus 1 MiB, it gives back the pages of all free chunks of 8 KiB or more.
Pages that a freed result shares with a live one stay, as under any allocator.

**Cost.** A system call for each free chunk in such a purge, under the heap's lock, and page faults afterwards. Not measured.

**Tests.** `test_many_small_results_that_are_freed_leave_a_rank_within_its_bound`, for both sizes, which fail without it.
