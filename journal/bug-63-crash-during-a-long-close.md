# Bug 63: one crash during a long `close` ended the job

**Found by** a tester of the clients.

**How it showed.** Ranks had waited in `close` for over three timeouts, for rank 0. When another rank was killed they got *in doubt* at once, and the documented loop exited.

**Cause.** The three timeouts were counted from the call.

**Fix.** Only the time with ranks unreachable counts, be it for a kill, a pause or a cut, and not the time in which this rank itself was paused.

**Cost.** A close that the others have left behind ends later, by the time that it takes to miss them.

**Tests.** `a_crash_late_in_a_long_close_fails_it_and_leaves_nobody_in_doubt`, in the simulator's `scale/absences.rs`. It failed without the fix.
