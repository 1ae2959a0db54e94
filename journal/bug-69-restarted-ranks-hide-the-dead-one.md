# Bug 69: with 16 restarted ranks, failures named a healthy rank

**Found by** a tester of the core.

**How it showed.** Two hosts of 16 ranks died, and one came back. Every failure then named a rank that was back, and `status` listed those first.

**Cause.** The lists of absent ranks keep the lowest 16, and ranks that had restarted pushed the dead ones out.

**Fix.** Ranks that are back are sorted last before any list is cut, and `status` names them only if nobody else is away. Two other users of the cut list now ask about the rank itself: a voter's own verdict, and the test of whether a neighbour's heartbeat is stale, which was a suspected bug.

**Cost.** None.

**Tests.** `however_many_ranks_are_back_a_failure_and_the_status_name_one_that_is_not`, in the simulator's `scale/absences.rs`. It failed without the fix.
