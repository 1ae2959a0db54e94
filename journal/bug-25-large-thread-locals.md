# Bug 25: a program with 2 MB of thread-local variables crashed in the join

**Found by** the review that opened this round.

**How it showed.** SIGSEGV with no message, with `threadprivate` or `_Thread_local` arrays of about 2 MB or more.

**Cause.** The C library takes the program's thread-local variables out of each new thread's stack, and ours had 2 MiB in all.

**Fix.** Each thread asks for its own stack plus the `PT_TLS` sizes of all loaded objects (`threads.rs`). The thread on which Python
makes some of its calls does so too, for an interpreter inside such a program. [A small stack of the caller's](bug-small-stack.md) was a sibling.

**Cost.** `RUST_MIN_STACK` no longer sizes these threads. Each still has its copy of the program's variables, as any thread does;
porting.md now says so. Not measured.

**Tests.** `test_a_program_with_large_thread_local_arrays_runs_with_all_the_librarys_threads` in `bindings/tests/test_hosts.py`. It failed without the fix.
Python's thread has no test.
