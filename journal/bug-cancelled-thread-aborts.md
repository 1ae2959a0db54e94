# `pthread_cancel` of a thread within a call aborted its rank

**Found by** a test of the clients, with a C thread that polled `coscatter_read` until it was cancelled.

**How it showed.** "FATAL: exception not rethrown", and SIGABRT. The header says that no call ends the program.

**Cause.** A caller turns the engine, whose system calls are cancellation points. glibc then unwinds the thread, and met the wall that catches panics.

**Fix.** That wall disables cancellation for the call, and then restores the caller's state. It stands in every function of the C interface, which Fortran uses too.

**Test.** `test_no_call_is_a_cancellation_point` aborts without the fix.

**Cost.** Two calls of libc, and no system call. A thread that waits in a call ends only once that returns.
