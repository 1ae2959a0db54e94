# Bug: after a restart, a lagging rank heard *forgotten* one run of failures too soon

**Found by** the outside check.

**How it showed.** A rank restarted, and another then lagged by exactly 24 runs of failures. It heard the first as *forgotten*, against promise 4.

**Cause.** The ledger kept the reason of the last restart in place of one of the last 24.

**Fix.** It keeps that beside them.

**Cost.** One more reason in a ledger that has 24 after its last restart. No format changed.

**Tests.** `the_reason_of_the_last_restart_is_kept_beside_those_of_the_last_24_runs` in `model/ledger/tests.rs`. It failed without the fix.
