# Bug 50: steps without a fault had resends and detours

**Found by** the review that opened this round.

**How it showed.** The simulator's test of stalls passed with its own eight seeds, and failed with 6 of the next 100.

**Cause.** Inferred: a stall of 3 s came on top of seconds in the link's queue, and together they looked like a cut.

**Fix.** **In part.** That of [bug 43](bug-43-news-behind-bulk.md), which keeps the queue short. A stall of about half the timeout still looks like a cut, and is gone round.

**Still open.** About one seed in a hundred has resends, where six had. That the test's hundred have none is partly luck: two trial changes to other fixes, neither kept, each made one of them fail.
`known_issue_a_step_whose_connections_back_off_now_and_then_has_resends` looks at later seeds, and is expected to fail.

**Cost.** As for bug 43.

**Tests.** `steps_of_other_seeds_whose_connections_back_off_have_no_resends_or_detours` (`scale/stalls.rs`). The review's six seeds passed even before the fix, as other changes had dealt them afresh, so it runs all 100. That form was not run without the fix.
