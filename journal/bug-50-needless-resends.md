# Bug 50: steps without a fault had resends and detours

A stall of over 1.5 s is now [gone round on purpose](paths.md), and the tests below have been replaced.

**Found by** the review that opened this round.

**How it showed.** The simulator's test of stalls passed with its own eight seeds, and failed with 6 of the next 100.

**Cause.** Inferred: a stall of 3 s came on top of seconds in the link's queue, and together they looked like a cut.

**Fix.** **In part.** That of [bug 43](bug-43-news-behind-bulk.md), which keeps the queue short. A stall of about half the timeout still looks like a cut, and is gone round.

One seed in a hundred still had resends. A traced one showed why: the echo of a search in one stall came just after the next had begun, and started the wait for leaving the way 1.5 s early. Such an echo no longer counts (`channel/peer.rs`).
`the_late_echo_of_a_search_in_one_stall_does_not_shorten_the_wait_in_the_next` (`channel/tests/stalls.rs`) holds that, and fails without the fix.

**Still open.** Of 892 later seeds none had resends in one build, and at least one in another. That one was not traced. Two stalls of 3 s on the two hops of a way would do it: until it ends,
so long a stall looks like a cut, which must be gone round well within the timeout. `known_issue_a_stall_of_over_half_the_timeout_has_resends` stages that.

No promise of docs/guarantees.md is against that: a resend or a detour changes no answer and fails no round. Only a line of the changelog had ruled them out.

**Cost.** As for bug 43.

**Tests.** `steps_of_other_seeds_whose_connections_back_off_have_no_resends_or_detours` (`scale/stalls.rs`). The review's six seeds passed even before the fix, as other changes had dealt them afresh, so it runs all 100. That form fails if the throttle holds nothing back.
