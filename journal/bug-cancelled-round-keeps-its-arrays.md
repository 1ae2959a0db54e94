# Python: a cancelled round kept its arrays from the retry

**Found by** a test of the clients.

**How it showed.** Two rounds were begun in place, and the first failed because a rank paused. Their retry failed as *bad input*: "`values` is the `out` of an open round".

**Cause.** The program still held the second round, which kept its claim on `out`, and its input read-only, until it was waited for or dropped. A failed accumulation kept its claim too.

**Fix.** Whenever a failure is raised, the rounds that it has ended let go of their arrays (`bindings/python/src/cancelled.rs`). A wait still gives *cancelled*.
In C and Fortran a round keeps its claim until its wait, which it needs in any case.

**Cost.** An allocation and a lock for each scatter. Not measured.

**Test.** `rounds_that_a_failure_has_ended_leave_their_arrays_to_the_retry` in `bindings/tests/programs/outcomes.py`, which fails without the fix.
