# The news of a death waited behind the bulk of the round that it had doomed

**Found by** the simulator, when a change to a first start's messages dealt its seeds afresh. Among 12 hosts of one rank on links of 24 Mbit/s, a kill was heard after 1.03 to 1.11 s in some draws, where 1 s is promised.

**Cause.** In a trace, every rank had been refused by the victim within 0.2 s. They wait 0.5 s before they report that, since a firewall may be why, and a detour may yet work. All the while they kept their links' queues full.
The report, the confirmations, the log and the outcome then took about seven hops, of up to 0.18 s each.

**Fix.** A rank that has lately met a queue holds back its bulk from a peer's first refusal on (`lull.rs` in the channel). It goes on when that peer answers, when an outcome comes, or after 1 s. Replies to reads are not held back.

| 12 hosts, a kill 0.3 to 1.7 s into the first round | simulated seconds until all had heard |
|---|---|
| 24 Mbit/s, before | 0.72 to 1.11 |
| 24 Mbit/s | 0.51 to 0.60 |
| 4 Mbit/s | 0.52 to 0.58 |
| 2 Mbit/s | 0.54 to 0.62 |
| 1 Mbit/s | 0.59 to 0.72 from 1 s on, and 1.0 to 1.3 before that |

A shorter wait for the detour was weighed and not tried: its echo needs four hops through the same queues.

**What stays.** A queue that already holds over a second is not shortened, and a rank with no link to the victim does not pause. So [the late news on links that have slowed](bug-43-news-behind-bulk.md) is still open.

**Tests.** `the_death_of_a_hosts_only_rank_is_heard_with_time_to_spare_on_full_links_whatever_the_seed` fails without the fix. `a_round_on_full_links_commits_if_it_is_a_firewall_that_refuses` guards the other case. The scene that showed it is unchanged.

**Cost.** A firewall that begins to refuse delays a round on slow links by up to 1 s.
