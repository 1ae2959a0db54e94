# Bug 26: after a kill, a rank that retried alone waited without limit

**Found by** the outside check that opened this round.

**How it showed.** Rank 3 heard one failure, called again, and heard nothing until rank 2 called too. The same happened with one restart and one silent rank.

**Cause.** After the first failure, a rank reported an absent neighbour only in rounds that its own caller had called. Only the absent rank's neighbours miss it.

**Fix.** A rank reports in any round that some rank is known to have called. Heartbeats carried that already. After a failure for an absence, each rank passes it on at once, one time a round.

**Cost.** One more wave of heartbeats for each retry while a rank is away. Rounds now go on failing for as long as any one rank retries, so idle ranks have more failures to hear.

**Tests.** `a_rank_that_retries_alone_hears_a_failure_each_second_wherever_it_and_the_absent_one_are` and `a_rank_that_retries_alone_hears_failures_also_while_a_silent_one_holds_up_a_restart`, in the simulator's `scale/absences.rs`. Both failed without the fix.
