# A Python daemon thread that was in a call aborted its program at the end

**Found by** a tester of the clients.

**How it showed.** A daemon thread called `stats`, `read` of a list or `scatter_from` in a loop while the main thread ended, also after a clean `close`. The process died of SIGABRT, in up to 9 of 10 runs. No value was wrong.

**Cause.** An interpreter that is ending stops such a thread with `pthread_exit` when it next asks for the GIL. If it is running Python code beneath one of our calls, that unwinds through Rust, which aborts.
PyO3 parks the thread where it takes the GIL itself, but not where Python code does.

**Fix.** The unwinder asks each frame's personality routine before it runs any destructor. At first the linker wrapped Rust's, in the Python module alone. The wrapper parks a thread whose unwinding is forced
(`bindings/python/src/thread_exit.rs`). A loop of `stats` aborted 9 of 10 runs before, and none of 20 after, in release builds with lld and with GNU ld. [Under fat LTO](code-in-the-bound.md#pythons-threads-at-exit) the import installs the wrapper instead.

**Cost.** It rests on the name `rust_eh_personality`. A compiler that changes it brings the abort back, and fails the test. 32-bit ARM is left out, since its routine has other arguments. A refusal to build there was undone: it would stop programs that have no such thread. No test shows the abort there, for want of such a machine. Other 32-bit targets have the same routine and get the wrapper, but none was built or run.

These were weighed, and not tried:

| | why not |
|---|---|
| park the thread in a cleanup handler round each call into Python | there are dozens, and any conversion or released reference can run Python code too |
| an `atexit` handler that waits for other threads' calls, and bars new ones | a call can last for ever, and a later handler may need those threads |

Python 3.14, and late releases of 3.13, are documented to park such a thread themselves. That was not run here.

**Tests.** `test_a_daemon_thread_that_is_in_a_call_lets_its_program_end` in `bindings/tests/test_unloading.py`. Before the fix it was an expected failure.
