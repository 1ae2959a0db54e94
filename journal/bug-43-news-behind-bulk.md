# Bug 43: on full, slow links a kill was heard after up to a minute, and a living rank was named

**Found by** the review that opened this round. The guarantees knew a milder form.

**How it showed.** With real TCP at 1 to 4 Mbit/s, a kill was heard after 3 to 57 s, and rounds without a fault failed as *unreachable*. In a long simulated round, a kill took 2.4 s at 20 Mbit/s and 27 s at 2 Mbit/s.

**Cause.** Control frames overtake bulk only inside the process. A host kept at least 768 KB in sockets and in the link's queue, in frames of 64 KB, and news waited behind that on every hop.

**First fix.** One delay-based window for each sender, on round trips. A tester found that fast peers opened it, so one slow host among fast ones heard of a kill after up to 17 s, and had rounds fail with no fault.
It also took distance and busy cores for queues: a round of 4 s took 14 with a host 300 ms away, and links idled beside a host with slow cores.

**Fix.** **In part.** Bulk waits in the rank, and goes in fragments (`channel/throttle.rs`), under two rules:

- The sender's own link is paced at its measured rate, with a queue of 10 ms (`channel/outlet.rs`).
- Each peer has a window, which lets queues add 25 ms on the way to it; 55 ms if the peer says that its link carries 12 Mbit/s, and 250 ms from 100 Mbit/s on (`channel/window.rs`).

Both go by one-way delays, from a clock in each header, less what the two processes say that they were late. A round trip that stays the same with next to nothing in flight is distance.
On a throttled link credit has messages of its own, and entries count as being sent until they have left the rank.
While queues are long, a rank that its own host has seen end is reported after 0.1 s, not 0.5 s.

| also tried, in the simulator | why not |
|---|---|
| Two windows, on round trips | Acknowledgements wait in other queues. A kill took over 2 s at 2 Mbit/s. |
| A window for the sender's link, on one-way delays | Its queue swung between 0 and 80 ms. With a rate it stays within a few. |
| Each peer's shortest trip as its base | On a full link the first trips have all met a queue, which then stays. |
| Smaller first windows | They kept kills earlier, but a first round at 400 Mbit/s then idles, and a test holds that. |

The constants were still chosen against the simulator's tests, and three of those have little margin: the two of a host with a slow link, and that of idle links at 400 Mbit/s.
For the 55 ms, those two passed at 55, 65, 70 and 75, but not at 40, 45, 50 or 60. The next table was made at 45.

Seconds until all had heard of a kill, with real TCP behind `tbf` with a queue of 2 MB, 0.5 to 8 s into the first large round, at a load of 75 on 32 cores:

| hosts x ranks | links | six jobs |
|---|---|---|
| 7 x 2 | one of 1 Mbit/s | 1.22, 1.34, 0.56, 0.21, 0.61, 0.57 |
| 7 x 1 | rank 0's of 2 Mbit/s | 1.15, 1.38, 0.95, 1.33, 1.05, 0.98 |
| 7 x 1 | one of 2 Mbit/s, with a queue of 128 kB | 0.57 to 0.78 |
| 4 x 2 | all 4 Mbit/s | 1.12, 0.49, 1.23, 0.55, 0.49, 0.53 |
| 8 x 1 | all 4 Mbit/s | 1.06, 1.18, 1.04, 1.10, 1.03, 0.83 |
| 8 x 1 | all 24 Mbit/s | 0.60 to 1.00 |

**Still open.**

- Those times over 1 s. With first windows a third as large, the fifth row was 0.77 to 0.89. The first burst probably spoils the measure of an empty queue.
  `known_issue_a_death_early_in_the_first_large_round_is_heard_late_on_a_link_of_1_mbit` shows the burst, with up to 2.6 s.
  The table below has what else was tried against it. None brought a leader's link of 1 Mbit/s under 1 s with any margin.
  Later in a round, about one simulated kill in twenty on links of 1 Mbit/s takes up to 1.1 s.
  With real TCP at a load of 150, rank 0's link of 2 Mbit/s gave 0.8 to 3.4 s in the first 3 s of a round before the changes of the next section, and 0.7 to 2.9 s after (24 jobs each).
- `known_issue_links_of_2_mbit_stop_for_a_host_at_half_speed` is the test of idle links as it first was, and allows 2%. Links idled for longer than they were busy, and now for 0 to 17%: while rates are first measured, and when only full receivers are left.
  No queue times up to 40 and 100 ms passed it. It counts from the first burst of 4 KB to the last, so on a paced link it sees only part of the round.

| tried in the simulator | an early kill, rank 0's link of 1 Mbit/s | why not |
|---|---|---|
| as it is | 2.0 to 2.3 s | |
| first windows of 48 KB to a host and 24 KB from it, for 96 and 32 | 1.5 to 1.7 s | The test of a straggler's link fails: equal hosts differ by 1.29, where it allows 1.25. |
| of 24 and 8 KB | 1.0 s | Links of 400 Mbit/s idle for half as long as they are busy. |
| no refill of a first window after a very late frame | 1.7 to 1.9 s | Later rounds with a host 200 ms away took up to 2.6 times as long. |

With each of those that was checked, links of 2 Mbit/s still idled for over 10% in the old test.

## Distance that is taken for a queue

A tester of the windows found two regressions of 97d1f1f with real TCP. The search for their cure found a third fault. **The first is fixed, and the other two in part** (`channel/distance.rs`).

- **A longer way.** The outlet slowed down for any wait over 10 ms, and regained its rate after a pause only with waits under 3 ms. But a path got a new base only for a wait over 25 ms.
  Now a rank whose rate has been under 70% of its usual one for 0.2 s passes over the shortest wait of that time, for each peer. The peer's window still sees all of it, which bounds a mistake.
- **A first round among distant hosts.** Until a path had shown the same trip three times, its base was the nearest host's, and with jitter it seldom did.
  Now four round trips that are late by about the same, from the first on, give a base. A slightly shorter trip lowers a base, where it used to discard it. That replaces the special case for peers over 100 ms away.
- **A queue that grew without end.** The least windows of twelve senders keep up a queue of over 25 ms on a link of 1 Mbit/s. After 2 s that was taken for distance, a distant peer was sent more least windows, and so on.
  It is probably why a kill 30 s into a round was once heard after 10.6 s with real TCP. Now those windows share the least size, and each new base makes the wait for the next four times as long.

| seconds | simulator, before | after | real TCP, before | after |
|---|---|---|---|---|
| a round of 0.5 s at 20 Mbit/s, once every way is 15 or 16 ms longer | 5.3 | 0.7 to 0.8 | 5.2 | 0.7 to 1.0 |
| the first round at 100 Mbit/s, with two hosts 30 ms away | 1.3 to 1.4 | 1.1 to 1.2 | 1.6 | 0.8 |
| the same with 15 ms of jitter | 8 to 27 | 1.8 to 2.0 | 4.8 | 1.2 |
| a kill 30 s into a round, with one link or all of 1 Mbit/s | 9.5 to 12.6 | 0.2 to 0.7 | | |

The figures for real TCP are of one job each, with debug builds, at a load of 70 before and of 160 to 200 after. A first round among distant hosts still takes two to five times as long as later ones, and sometimes over twenty. Its windows must grow by round trips.
With real TCP and 15 ms of jitter, one tester measured 2.1 to 4.8 times. Another had 1.1 to 6.7 s for 0.55 s in 19 jobs (cc17960: 4.3 to 12.3 s), and with 40 ms of jitter 1.7 to 18.2 s for 0.8 s (cc17960: 6.0 to 7.6 s in three jobs).
The probable cause is that a path has only one chance of a quick first base, which one varying trip spoils. In the simulator 32 seeds gave 2.4 to 5.0, and four of them 4 or more. The expected failure is now `known_issue_the_first_step_among_distant_hosts_takes_under_twice_as_long_as_the_next`.
After a way has grown 100 ms longer, single rounds still took up to three times as long as others.

With more senders to one host of 1 Mbit/s, the queue still grew. With real TCP, a tester had a kill 30 s into a round heard after 8.7 to over 20 s with 8 hosts of 4 ranks (cc17960: 7.4 to over 30 s),
2.5 to 11.5 s with 12 of 2, and once 8.2 s with 12 of 1. One job of 8 x 4 took 2.9 s after the fix of the next section. In the simulator 8 x 4 took 0.7 to 2.9 s, and 12 x 4 took 1.2 to 6.3 s.
That is [fixed in part](#many-senders-to-one-slow-host) since.

| also tried | why not |
|---|---|
| A new base after any three late trips of about the same length | Slow links have those all the time. Kills took up to 3.8 s. |
| A first base after three trips, with no bound on their spread | A first burst drains so slowly at 1 Mbit/s that it passed, and kills took up to 5 s. |
| One distance for the whole outlet, when its rate falls while the wait stays | It falls too slowly within a round to be noticed, and a near peer resets it. |

The tests are `steps_stay_quick_once_every_way_has_grown_16_ms_longer` and `the_first_step_is_not_much_slower_among_distant_hosts_whose_delays_vary` (`scale/stalls.rs`), both expected failures before,
and `a_death_is_heard_within_1_s_after_half_a_minute_on_a_full_link_of_1_mbit` (`scale/cuts.rs`). Without the fix, a like job with another seed took 9.5 s.

## A link that slows in a running job

A tester slowed rank 0's link among eight hosts from 40 to 1 or 2 Mbit/s. A kill was then heard after 4.7 to 7.7 s, and at 1 Mbit/s still after over 6 s in the next round.

**Cause.** A window narrowed once in a round trip, by its best frame, and to no less than an eighth. But a sender's whole share left within the old window, so a round was one round trip.
In a simulated trace a window went from 145 to 26 KB in the first slow round, and stayed there though frames waited for up to 6.6 s.

**Fix.** **In part.** On a way that was once in time, a frame that has waited for over 0.5 s narrows the window at once, to what would have waited for 125 ms.

| seconds until all had heard | simulator, before | after | real TCP, before | after |
|---|---|---|---|---|
| the second slow round, 1 Mbit/s | 5.5, 6.4 | 0.7, 0.8 | 6.2, 6.6 | 0.8, 0.9 |
| the same, 2 Mbit/s | 1.1, 1.9 | 0.7, 0.7 | | 0.9 |
| the first slow round, 1 Mbit/s | 12.6, 13.9 | 11.2, 11.7 | 6.6, 7.7 | 9.8 |
| the same, 2 Mbit/s | 5.4, 6.4 | 4.4, 5.4 | 4.7 | 2.9 |

Each figure is one job, and the simulator's "after" is of a draft that also narrowed ways that were never in time. With a limit of 1 s, narrowing by the usual rule, the first row was 1.5 and 1.8.

**Cost.** A stall also narrows windows. After one of 1 s in the simulator, with two hosts 50 ms away, that round or the next took up to 0.5 s longer. Among near hosts it was under 0.1 s.

**Still open.** In the first slow round, what the old windows allowed is in the link's queue before any acknowledgement shows the change, and no sender can take it back.
Windows that are small enough for 1 Mbit/s would leave fast links idle.

- `known_issue_a_death_is_heard_late_in_the_round_in_which_a_link_slows` (`scale/cuts.rs`) shows the late news. With all links going from 100 to 4 Mbit/s, real TCP gave 3.8 to 6.5 s.
- If that queue outlasts the timeout, a living rank is named as *unreachable*. Another tester found that with real TCP, from 1000 to 1 Mbit/s, in 5 of 5 jobs (cc17960: 3 of 3), and from 200 to 4 with a timeout of 3 s in 1 of 4. Five of six simulated jobs failed so, from 40, 100 and 1000 Mbit/s.
  That is [fixed in part](#a-living-rank-behind-a-long-queue) since.

**Test.** `a_death_is_heard_within_1_s_in_the_second_round_after_a_link_has_slowed` (`scale/cuts.rs`), which failed without the fix, with 6.4 s.

## A living rank behind a long queue

**Cause.** Only an answer counted as a sign of life, and both a ping and its answer waited behind the bulk of a link that had slowed. Older frames kept coming from that host all the while.

**Fix.** **In part.** If bulk or an acknowledgement comes over 1 s late, and no absent process explains that, the silence of every rank of that host begins so much later, but not in the future (`channel/silence.rs`).
It takes the whole host, since the voters may get nothing from a rank whose neighbour is busy sending. With only the sender excused, 7 of the 24 simulated jobs below still failed.

| jobs that failed, with one link slowed to 1 Mbit/s | before | after |
|---|---|---|
| simulator: 4 to 12 hosts, from 40, 100 and 1000 Mbit/s | 13 of 24 | 0 of 24 |
| real TCP: 4 or 6 hosts of two ranks, from 100 or 1000 Mbit/s, at a load of 10 to 145 | 6 of 13 | 4 of 26 |

The real jobs were not paired, and their queues varied from 0.1 to 2 MB. Before, jobs failed with 0.6 MB in the queue. The four that failed after had over 1 MB, which takes about the timeout to drain.

**Cost.** It breaks another promise: [a silent host is named late](#a-silent-host-behind-a-long-queue). One rank that hangs behind such a queue is named later too, by the wait at most: after 21.7 s in its test.
A cut is still named within the timeout plus 2 s. The wire is unchanged.

**Still open.** A whole timeout can pass in which most voters get nothing from that host, and then no rule of theirs can tell it from a cut.
`known_issue_a_round_with_a_timeout_of_3_s_fails_if_a_link_slows_from_100_to_1_mbit` shows it. With the default timeout, all eight simulated jobs failed whose link slowed to 0.25 Mbit/s.

With real TCP, most of the host's connections were given up after 5 s, and no new one was made until the queue had drained.
We tried to keep a connection for as long as bytes came in on it. More stayed open, but 4 of 11 jobs still failed, so that was left out.
Probably TCP's own acknowledgements wait in the same queue, so that the host can send nothing new. A sign of life would then need datagrams.

**Tests**, in `scale/stalls.rs`: `a_round_commits_if_a_link_slows_from_100_to_1_mbit`, an expected failure before.
`a_rank_that_hangs_behind_a_link_that_has_slowed_is_still_named` and `a_host_whose_link_slows_and_is_then_cut_is_named_within_the_timeout_and_2_s` bound the cost, and were not run without the fix.

## A silent host behind a long queue

**Open.** It is a regression of the fix above, whose author found it with a test of a power loss: the host was named after 15.9 s, where 12 s are promised.
That test was then changed to a cut, which passes, and the guarantees were given an exception. A review found both. The test is back with its limit, and the breach is listed as one.

**Cause.** What a host sent before it fell silent keeps arriving from the queue, and excuses it as it would a living one.

**Tried.** Each header has its sender's clock, so a late frame can be made to show only that its host lived when it was sent. That keeps the 12 s, but loses most of the cure.
The healthy jobs have 4, 6, 8 or 12 hosts of two ranks, and the link of host 0 or 1 slows from 40, 100 or 1000 Mbit/s to 1. The power is lost at ten moments, 0.2 to 16 s into that round, in three of those jobs.

| in the simulator, a late frame excuses its host | healthy jobs that failed, of 24 | the latest name after a power loss |
|---|---|---|
| not at all, as before the fix | 16 | 10.9 s |
| up to when it was sent | 13 | 10.9 s |
| up to 0.8 s after that, and its acknowledgements count only from then too | 12 | 11.1 s |
| up to 1.3 s after it was sent, which is about all that the promise has to spare | 11 | 11.6 s |
| up to its arrival, **as it is** | 0 | 18.8 s |

A host that hangs was named after 16.0 to 19.8 s, at four moments of one job. Longer queues would make both later still. None of this was measured with real TCP.

**Why both promises can't hold behind every queue.** In five of the healthy jobs that were traced, frames waited for 14 to 16 s on one way, to the slow host or from it.
If its frames wait for over 12 s, all that the others get in the 12 s after a power loss is what they would have got from a living host. They must name both or neither.
Only a shorter queue would help, and [the attempts at that](#attempts-at-the-rest-which-failed) failed.

With real TCP, a tester of the fix saw a hung host named after 8.5 to 22.7 s, and a single hung rank after 17.7 to 20.6 s. On fast links it was 10.5 to 11.7 s.

**Why the fix stays.** A silent host's round fails either way, and only some seconds later. Without the fix, a slowed link alone fails a round that could have committed, and names a healthy host, which someone may then restart.

**Tests**, in `scale/stalls.rs`: `known_issue_a_host_whose_link_slows_and_that_then_loses_its_power_is_named_late` and `known_issue_a_host_whose_link_slows_and_that_then_hangs_is_named_late`.

## Cut off behind a slowed link

**Found by** the outside check. One of seven links, with a queue of 2 MB, slows from 1000 to 1 Mbit/s among large rounds, and another rank is killed a second later.

**How it shows.** The others hear of it after 0.6 s. The rank behind that link heard after 6 to 17 s in 4 of 9 jobs. In the other 5 it took all ranks for unreachable, and had heard nothing when the test ended after 80 or 170 s.
At afc9ede it was 15 to 27 s in 5 of 8 jobs, and over 90 s in 3.

**Cause.** Not traced. Probably each new connection is sent all the old frames again, which fill the queue, so that it is given up after 5 s like the last.

**Still open.** No fix was tried. `known_issue_a_death_is_heard_late_in_the_round_in_which_a_link_slows` shows late news in that round, but only of seconds. No test shows the minutes. [A later trace](bug-news-behind-a-deep-queue.md) points to the test's shaper for those.

## Many senders to one slow host

**Cause.** Each pair of ranks could always have a fragment of 512 bytes on its way, and 44 ranks that send to four make 0.8 s of those at 1 Mbit/s. That queue was then taken for distance.
With no later bases allowed, the longest queue seen in 16 simulated jobs fell from 8.3 to 2.4 s, but kills still took up to 1.9 s.

**Fix.** **In part.** A sender whose window can narrow no further, and whose frames have twice waited for over 100 ms, rests between fragments: for four times the excess, and 1 s at most (`channel/window.rs`).
The wait counts from the quickest trip to that same peer, so a host that was always distant causes no rests.

| seconds until all had heard, with rank 0's link of 1 Mbit/s | before | after |
|---|---|---|
| simulator, 12 x 4, 20 s into the round | 5.3 | under 1 |
| real TCP, 8 x 4, 30 s into the round, at a load of 35 to 65 | 3.3, 5.5, 6.6, 10.3 | 0.4, 0.5, 0.7, 0.8, 0.8, 0.8, 2.6, 4.6 |

| also tried, with real TCP | why not |
|---|---|
| Rests only after two long waits in a row | 0.7 to 11.5 s. The queue swings, so a short wait often comes between. |
| Rests only on a way that was once in time | 1.5 to 5.1 s with 8 x 4. |
| Rests on any way, by the wait over its base | 0.5 to 2.0 s, but a first round with a host 200 ms away was too slow for its test. |
| Slower growth of a window after a rest | 1.4 to 9.2 s with 8 x 4, on top of the second row. |
| Rests of up to 2 s | No better: 0.6 to 5.3 s. Lossy rounds took 46% longer in the simulator, and one of the hundred seeds without resends had some. |

**Cost.** TCP's repeats look like such waits. In the simulator, rounds on links of 0.8 Mbit/s that lose one packet in six take 27 s, where they took 21 (800 seeds, of which none had resends, and one before).
With real TCP and no loss, rounds of 8 x 3 ranks with one link of 1 Mbit/s took 10.8 to 12.8 s, and 11.0 to 12.2 s before. Large jobs were not timed.

**Still open.** Senders rest only once the queue is long, so it swings, and some jobs keep one of over a second. Why those do was not traced.
`known_issue_a_death_is_sometimes_heard_late_if_44_ranks_send_to_a_link_of_1_mbit` shows a kill that is heard after 1.3 s.

**Test.** `a_death_is_heard_within_1_s_after_44_ranks_have_sent_to_a_link_of_1_mbit_for_20_s` (`scale/cuts.rs`), an expected failure before. It has little margin: it takes 977 ms, and drafts of the fix gave 1.4 and 1.5 s.
That is simulated time, and was the same to the millisecond in twelve runs on a loaded machine. So only a change to the code can make it fail.

## Rests on a link whose delay varies

**Found by** a tester of that fix. Where the delay varied by some hundred ms, a read of 19 kB ended as *unavailable* with all ranks up, in 3 of 9 jobs.

**Cause.** The window is at its least there, and the rests halved what it carries. A read gave up three timeouts after its question, though the reply's fragments were coming.

**Fix.** It waits for a message that had begun to arrive by then, and a reply renews the patience of the later questions to that holder. Later messages don't count, so a holder whose disk hangs still ends the read.

**Cost.** Such reads still take twice as long as without the rests: 20 to 35 s, where they took 10 to 19. A read that gets no answer can end later by the time of one message.

**Tests.** `a_read_is_not_refused_while_its_reply_or_an_earlier_one_is_arriving` in `results/tests/poor_links.rs` failed without the fix. The test beside it holds the bound.

## Other traffic in a deep queue

**Found by** the same tester. Two TCP flows of other programs, on a link of 20 Mbit/s with a queue of 4 MB, left a job about 4 kB/s. A round of 0.4 s had not ended after 110 s.

**Cause.** A window that follows the delay yields to senders that yield only to loss. So this is a cost of the fix for this bug; c5f75ab had no such window.

**Still open.** No fix was tried. `known_issue_other_traffic_that_keeps_a_deep_queue_starves_a_job` (`scale/stalls.rs`) gets 1 round in 150 s with such a swinging delay, and 15 with its longest held steady.

## Attempts at the rest, which failed

| against | tried | what it gave |
|---|---|---|
| a kill in the round in which a link slows (5.4 s in its test) | No bulk for a peer whose oldest frame is 60 ms overdue | 1.5 s. The tests of a host with a slow link and of a first step among distant hosts fail. |
| | No window over 16 KB | 1.6 s. The test of a distant host fails. |
| the first round among distant hosts (at worst 4.9 times a later one in 32 seeds, with 15 ms of jitter) | More chances of a first base: after a trip in time, after a different one, or with a wider spread | Still 4.9. So `has_varied` is not the cause there. |
| | A sender's link counts as clear if a larger burst has waited longer in proportion | 3.2, and the expected failure passes. But real TCP gave 1.1 to 5.1 s for 1.2 to 4.6, and with 40 ms of jitter 2.5 to 8.3 s for 1.5 to 10.4 (seven jobs each). |
| | A first base whether or not that link has been clear | 3.2. Real TCP gave 1.2 to 2.7 s, but with 40 ms of jitter 1.8 to over 20 s. |
| | The outlet passes over 15 ms of each wait | 2.9, but 5.1 with 40 ms of jitter, where it was 4.8. Every slow link's queue would be longer. |
| idle links at 2 Mbit/s (the worst for 85 ticks to 351 busy ones, where 7 are allowed) | A queue time of 100 ms for slow peers | Five of seven links idle for under 3%, but the worst for 121 ticks. |
| | The two changes of the first rows | 78 and 68 ticks. |

## Costs

Four more bytes in each header, and more headers and acknowledgements on slow links. Seconds for three rounds in a row, on four hosts of two ranks with real TCP, one job each, at a load of 160 to 240. The noise is large from 200 Mbit/s on.

| links | c5f75ab | with the fix, before its last change |
|---|---|---|
| 4 Mbit/s | 4.2, 4.5, 4.7 | 4.6, 4.7, 4.9 |
| 20 Mbit/s | 2.6, 2.5, 2.4 | 2.6, 2.6, 2.5 |
| 200 Mbit/s | 2.8, 1.7, 1.6 | 2.6, 1.6, 1.1 |
| 500 Mbit/s | 1.5, 0.7, 0.5 | 0.8, 0.4, 0.4 |
| unshaped | 0.31, 0.25, 0.20 | 0.51, 0.40, 0.25 |
| unshaped, one host 300 ms away | 4.3, 2.4, 2.0 | 5.8, 2.1, 2.0 |
| 10 Mbit/s, two hosts 80 ms away | 1.8, 1.8, 1.7 | 3.2, 2.1, 2.2 |

Large jobs were not timed.

**Tests.** In the simulator's `scale/cuts.rs`: `one_slow_host_among_fast_ones_hears_of_a_death_within_1_s` and `the_death_of_a_hosts_only_rank_is_heard_within_1_s_on_links_of_24_mbit`, both expected failures before;
`a_death_in_a_large_round_is_heard_within_1_s_on_slow_links`, and `a_death_at_any_time_of_a_long_round_is_heard_within_1_s_on_links_of_2_to_40_mbit`. In `scale/stalls.rs`: `a_distant_host_is_not_taken_for_a_long_queue`.
