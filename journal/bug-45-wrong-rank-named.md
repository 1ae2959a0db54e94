# Bug 45: a short pause as a partition healed got a rank of the larger side named

**Found by** the review that opened this round.

**How it showed.** In the simulator, a rank that paused for 1.5 s of a timeout of 2 s was named as *unreachable*.

**Cause.** The cut-off side had missed it for a whole timeout, and the voters gave it only 0.6 s to answer.

**Fix.** The two waits have changed places. A rank whose neighbour in the tree is 0.6 s late tells the voters, who ping it. Each confirms a silence only when its own ping has gone unanswered for the whole timeout.
A report that is kept up for 10 s is still confirmed unseen, but only time in which the suspect answers the voter counts.
Reports of refused dials keep their short wait, since a kill must be heard within 1 s. So a partition by a firewall that refuses, with a pause as it heals, is not covered, and was not tried.

**Cost.** Two new messages. A stall of 0.6 s costs a report up the tree and five pings, at most 16 at a time; not measured under load. If the early word is held up by a cut, the silence is heard that much later.

**Tests.** `a_short_pause_as_a_partition_heals_gets_no_rank_of_the_larger_side_named` (`scale/scenes.rs`), seen to fail without the fix, and `a_pause_of_almost_the_timeout_as_a_partition_heals_gets_no_rank_of_the_larger_side_named` (`scale/absences.rs`).
The second passed with the voters' wait put back to 0.6 s: among its 14 ranks only partitions of 1.925 to 2 s show the bug, and it had none of those. It now also runs with 8 ranks, and fails so.

**A tester of this fix** found that a pause of the silent host's parent was added to the time in which it was named: up to 20 s, where 12 are promised. A voter that finds a doubted rank late
now pings its children too. `a_silent_host_is_named_in_time_though_its_parent_pauses_meanwhile` (`scale/absences.rs`) failed before that.
That left it on the bound, or past it if the parent paused later. So a host's first rank is now also watched by the ranks with which it shares copies. They ping it after 0.5 s without a frame, and tell the voters directly.
That costs up to four pings a second for each idle host, and in a bare job two more links. A ring of hosts would have done too, but needs links that no round does.
`a_silent_host_is_named_within_12_s_whenever_an_ancestor_pauses` (`scale/absences.rs`) stages it, and takes 12.35 s without the fix.

## A lost acknowledgement, found by a new seed

*Partition* seed 3001452 named a rank of the larger side a second after a refusing firewall had gone. A voter's ping had reached it by three ways, and its acknowledgement took the last of them, through a link that was not yet back.
Now each way by which a control frame has come gets an acknowledgement. That costs up to two more for each hedged frame.
The seed passes, and `a_hedged_frame_is_acknowledged_in_time_whichever_of_its_ways_does_not_lead_back` (`channel/tests/hedges.rs`) fails without the fix.
