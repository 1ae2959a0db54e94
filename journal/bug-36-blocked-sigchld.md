# Bug 36: a launcher that inherited a blocked SIGCHLD never ended

**Found by** the review that opened this round.

**How it showed.** It did not see its ranks end, and SIGTERM did not end it.

**Cause.** It installed handlers, and left the inherited mask as it was.

**Fix.** Launcher and supervisor unblock every signal that they catch. The ranks inherit that, so the signals that are passed on reach them.

**Cost.** None.

**Tests.** `a_launcher_that_inherits_blocked_signals_ends_with_its_ranks` in `crates/coscatter-cli/tests/ending.rs`. It failed without the fix.
