# Bug 70: ranks whose parent was dead filled a core of rank 0, and passed its memory bound

**Found by** a tester of the core at many ranks.

**How it showed.** With 128 parents dead among 2,048 ranks, rank 0 used 83% to 90% of a core, and grew to 50 MiB under a bound of 32.

**Cause.** Each orphan posted the claims of all ranks to every seed and to rank 0, every second or two.

**Fix.** **In part.** In a job of over 16 ranks an orphan posts a digest of its roster, the claims in dispute, and up to 16 that are not on the roster. A receiver with another roster, or none, asks for all claims, at most once in 0.2 ms for each rank (`commit/directory/announce.rs`).
In one run on a crowded machine, rank 0 then used 37% of a core and grew to 16 MiB. Each orphan still dialled the seeds and the voters, and the first failure was heard after 2.2 to 7.4 s, against 0.9 to 1.4 s for as many leaves.

So the orphans of a host now turn to the first of their siblings that answers within 0.2 s, and only that one to the voters and the seeds (`commit/council/orphans.rs`).
`the_links_of_rank_0_do_not_grow_with_the_number_of_orphans` was an expected failure before. `an_orphan_hears_of_its_parents_death_within_1_s_whichever_of_its_siblings_are_dead_or_paused` guards the new hop.

Rank 0 then used 19% of a core and 14 MiB, in one run at a load near 60.

**Still open:** in that run the first failure was heard after 0.8 to 2.2 s, against 0.9 to 1.0 s for as many leaves. One rank of each such host still makes new links to the voters, which is the likely cause:
`known_issue_each_host_that_has_lost_its_first_rank_makes_a_new_link_to_rank_0`.

**Cost.** A new post and a new field. A restarted rank 0 or seed needs one more round trip.

**Tests.** `orphans_post_nothing_that_the_seed_has_already` and `a_rank_0_that_restarts_among_many_orphans_as_the_only_seed_learns_the_roster_from_them` (`scale/absences.rs`). The first fails if orphans post all claims again.
The second only guards against posting too little, and passes even if nobody asks for the claims. `a_rank_0_that_restarts_as_the_only_seed_among_hosts_of_one_rank_asks_for_the_roster` fails then.

## A regression of the new hop

The simulator found it (seed 2000819 of `aftershock`, with gathers, patterns and grids, at edfeb7b). A host's first rank died just before it passed on a handover.
Its orphans pleaded with their sibling in the old epoch. That one heard of the handover from the voters, and dropped their pleas with the epoch.
They repeated them after 0.5 s, and so heard of the death after just over 1 s. A rank now tells a handover also to the siblings whose pleas it holds (`commit/orders.rs`), at the cost of one message for each.
`all_orphans_hear_within_1_s_of_a_parent_that_dies_before_it_passes_on_the_start_of_an_epoch` (`scale/absences.rs`) took 1.002 s without that.

Pleas in the other order do no harm. An orphan that has begun the epoch before its sibling is told by the voters, as a child of the rank that is named.
`all_orphans_hear_within_1_s_whichever_of_them_hears_of_a_new_epoch_first` pauses either side, and passed with no change.

## A second regression: a sealed orphan kept a hung sibling

**Found by** reading, and then staged. A sealed rank pleads no more, so it never missed the sibling that spoke for it to the seeds. If that hung after a refused recovery, and all others restarted, nobody knew of the orphan, and no rank joined.
It now pings that sibling with each pulse. A dead one was noticed before, by its closed link. `a_sealed_orphan_is_found_again_though_the_sibling_that_spoke_for_it_is_gone` (`scale/scenes/copies.rs`) failed without the ping.

## Two suspicions that the simulator did not bear out

- *125 kills among 1,000 hosts were heard after 5.9 s.* Killing a random eighth of 1,000 hosts (twice) and of 256 (five times) was heard after 503 ms. The simulator does not charge for dials, though, and the times above point to those. Kept as `a_kill_of_every_eighth_host_of_256_is_heard_within_1_s`.
- *Unavailable may outlast a cut by more than 5 s.* Not after any of 24 partitions of 2.6 to 13 s: `nobody_is_missed_5_s_after_a_partition_of_any_length_has_healed`. The [stalls of real TCP](bugs-found.md) behind the suspicion were measured with deep queues, and were not measured again.

## Tried: a detour before a new link

In a job of over 16 hosts, the first probe after the loss of a relay also tried the next rail, and only the second went straight. That mended the expected failure above, and the simulator's other tests of absences and deep trees passed.
But it could not be shown to help real ranks. One job of 384 ranks without it heard of 46 deaths after 1.1 to 3.6 s, at a load of 170. One with it, at a load of 320, recorded no failure within 6 s, and may not have begun by then.
So it was left out. It needs a quiet machine, since the detour has two more hops.
