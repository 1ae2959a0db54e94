# A return or a drain beside a lost host took away the majority

**Found by** a record of clients' requests under random kills, with spares and absorbers.

**How it showed.** Of four hosts with two ranks each, one lost power. Two seconds later another returned for the ranks that a spare had. Its new rank shut out a voter, and could not join without the lost host.
Two of five voters were left, so the idle spare got no lease, and the job waited for good. A drain did the same.

**Cause.** The poll counted the votes of the very voters that the move was to replace.

**Fix.** A lease is granted and renewed only by a majority of voters that no move replaces. That needs no suspicion of the lost host. Once that is missed, no drain or return is planned that is in its takeover's way.
A voter without a leader also tells a returning launcher to wait while its ranks run elsewhere. It used to start its ranks unasked after 3 s.

**Tests.** `a_return_waits_for_the_takeover_of_a_host_that_nobody_misses_yet`, and its twin for a drain. `--fault-mix moves` now deals a loss before and during a drain or a return, and two returns at once.
It asserts the rule at each grant. 16 of its first 100 seeds failed with the old code.

**Cost.** A drain or a return waits while it would leave no majority, also for a voter that is only paused. A job of one or two voters can spare none, so there all must vote, as before.

**Without a lease.** A returning host that reaches no seed but its own starts its ranks unasked. Those now [wait for their seats](seats.md) while any rank is away:
`a_start_without_a_lease_leaves_a_voter_its_seat_while_another_host_is_lost`.
