# Judging a path by what it delivers

**Decision.** A way that has delivered nothing for 1.5 s, at once or in spells, is raced, and left for one that brings back a probe and then a *trial*: a probe as long as the stuck frames, up to a full packet.
While loss could explain the wait, that way must bring back 16 more trials in a row promptly.
A peer whose short answers come while long frames do not is on probation, and counts as silent. The voters then examine it with 16 trials in a row, which loss slows and a queue does not.
See `race.rs` and `probation.rs` in `coscatter-channel`. This replaces [the wait that grew with the delays](stalls.md).

| option | verdict |
|---|---|
| Pad every probe to a full packet | On paper. Searches by 6 senders would offer a link of 1 Mbit/s four times its rate, just when it has stalled. |
| Pad heartbeats and pings | On paper. It costs every healthy job bytes, and fails one that never sends a long packet. |
| Ask TCP how much it has repeated | On paper. It says nothing of a way through relays, a deep queue has it repeat everything, and the simulator could only pretend. |
| **A trial only by a way that has just answered** | Chosen. A job without stalls sends none, and a full link gets them no faster than it answers. |
| The channel drops the messages of a peer that has failed | Built. Each echo then had all of them sent again, trials waited behind those, and a healed host was still named 10 s later. |
| **The coordinator ignores its log messages and reports** | Chosen. Those are repeated anyway. |

## The problem

Channels and voters asked only whether anything answers. After TCP gave up a connection, a short probe passed on the new one, the wait began afresh, and the long frames stuck again.
A way with 30% loss never stayed quiet for the 4.5 s that a loaded rank allowed it.

## With real TCP

Six hosts of one rank at 100 Mbit/s, in namespaces, with nftables. The machine was very busy, and each figure is one job.

| | before | after |
|---|---|---|
| One host drops packets of over 1,500 bytes, and a spare waits: steps in 90 s | 0, of a healthy job's 129 | 109, of 116 |
| and the first failure | after 31 s, naming a healthy rank | after 11 s, naming that host |
| One path is cut: the longest step, s | 6.6 | 3.4 |
| One path loses 30% each way: steps in 20 s, where a cut allows 10 or 11 | 2 | 9 |
| One path loses 15% | 6 | 11 |
| One host loses 50% each way: s until it is named | no step and no failure in 45 s | 13 to 18, in five faults, each time that host |
| No fault, `bench/throttled 40x2 40 storm --writes 3e6 --cells 4.7e7`, three jobs each in turn: floors of nine steps | 1.33 to 1.42 | 1.17 to 1.49 |
| and packets a MB, with no resend or detour | 85.1 to 85.5 | 84.3 to 84.8 |

## What each part gains

In the simulator, 30 steps of six hosts. The time is over that of the same job with the path cut. Its TCP has no fast repeats, and loses no acknowledgements.

| | 15% | 30% | 30%, two ranks a host | 50% | every path loses 1 in 6, at 0.8 Mbit/s: a step, s |
|---|--:|--:|--:|--:|--:|
| as it was | 1.32 | 4.29 | 3.64 | 13.7 | 22.7 |
| trials, and a race after 1.5 s. Spells count unless either link is crowded | 1.19 | 1.81 | 1.86 | 1.34 | 31.1 |
| spells count unless all the last waits were as long, and lag that is common is excused | 0.99 | 1.19 | 1.14 | 1.20 | 27.0 |
| **and that excuse lasts for a timeout** | 1.02 | 1.15 | 1.14 | 1.08 | 23.5, for 21.4 on these 108 seeds |

The ratios of the first row are over its own cut, which took 5 to 25% longer.

| wrong guess | what showed |
|---|---|
| A receiver that calls its link crowded has a queue. | It does so for lost packets too, once the lossy sender is the last. Most spells were excused. |
| The usual way can be taken again after any echo. | Half of a lossy path's echoes are prompt. It now needs 6 and then 16 in a row, and a trial. |
| A trial of the way back must be prompt too. | On slow links a full packet never is, so needless detours were kept for good. |
| A stricter exam, of 24 trials, would name a host with 30% loss as well. | It named a healthy rank where every path lost 1 in 6. With 16, and only the full trial where lag is common, none of 528 such jobs did. |
| A search can begin anew after an echo by the present way. | That way kept answering, so the search never got past its first two hosts. |

## Loss on all paths, and a queue in an exam

**Detours where every path loses 1 packet in 6.** Every needless detour that was traced began at a rank that did not count lag as common. Late in a step a rank sends to one or two hosts, so it cannot tell a bad path from a bad network.
So the rival is now measured: it wins after 17 prompt trials in a row, which by calculation a detour with that loss passes once in 100,000 tries. That is not asked of it if frames have really been lost,
if the rank has seen no spell for a timeout, or once the way has been quiet for 4.5 s.

| in the simulator | seeds with resends or detours | a step, s, mean of 108 seeds, to within 0.5 |
|---|--:|--:|
| before paths were judged (8d5632a6) | 0 of 108 | 22.4. The 21.4 above did not come again. |
| with paths judged | not counted | 24.1 |
| a wait of 3 s more where lag is common | nearly all | |
| prompt trials, only if the way to another host has had a spell | 3 of 8 | |
| prompt trials for every lossy way, and for a stall beside such a spell | 12 of 108 | |
| for a stall beside any spell, its own way's too | 1 of 108 | |
| **and a probation is no proof of a black hole, only lost frames are** | 0 of 408 | 23.6 |
| the short trials first, and the long one last | 0 of 108 | 24.0, and one black hole was named after 23 s |
| no probation for a stall where lag is common | 0 of 100 | 23.1, but hosts with 50% loss were named 1 s later |
| no probation for a stall beside any spell | 0 of 100 | 23.3, and they were named 5 s later |

One bad path costs what it did. With real TCP, six hosts at 100 Mbit/s, and two faults of 20 s for each figure:

| steps, and the longest in s | cut | 30% loss | 15% loss |
|---|--:|--:|--:|
| before | 14, 14; 3.9 | 11, 13; 3.2 | 14, 13; 2.8 |
| after | 14, 13; 3.9 | 14, 15; 2.6 | 12, 12; 3.2 |

A relay that is starved, in a job of two hosts that has seen a spell, is now gone round after 4.5 s. A straight link has the same path, so it takes no part in that race.

**Detours did not outlast the loss.** The test that said so read a round's statistics, which count from the end of the round before. So it counted the 10 s that it gave the ways to come back. In its traces they were back within 5 s. It now reads the channels' counts.

**The exam** allowed for the quickest round trip since it began, so a queue that filled later failed a healthy host. A queue lets echoes through one by one, and after a back-off they come together.
So once eight have come one by one, earlier round trips no longer count. With five or six, the channel's test of a way that mostly backs off passed its exam too.
With real TCP, hosts that lose half of their packets were, in four faults, named after 15 to 17 s, and after 13 to 21 s before.
Of 40 such hosts in the simulator, 37 were named within 22 s, and 35 before. The last two or more take over 40 s either way, which is later than promised.

## Trials that filled a link

The simulator's seed 2595 broke promise 9. Rank 0's host, on a link of 1 MB/s with a timeout of 0.5 s, woke from a pause. Every echo of a search then earned its way a trial of 9 kB, on 60 channels.
Those kept the link full, so the channels stayed stalled and searched on. Long frames delivered in the next 5 s, in that seed alone:

| a new rival's trial | long frames | the next commit, s |
|---|--:|--:|
| follows its echo at once | 2,325 | over 5 |
| waits one round trip; two | 460; 428 | 1.2; 1.6 |
| is left out if the echo took as long as a stall may | 308 | 1.5 |
| **waits until four of its round trips after the last trial** | **274** | 1.3 |

The last also leaves a channel's first trial as quick as it was. The figures with real TCP above are from before this rule.

## What is left

- **A host that loses 15 to 40% of its packets** is slow, and not named for certain. At 15% steps took 5 to 16 s for 1.1. At 30% none ended in 40 to 50 s, and the host was named in one fault of three. It needs to be moved like any slow host: failing it would end a job without spares.
- Where all paths lose packets, searches and trials make steps about 5% longer, though no way is left.
- **From the refusal to the next commit, 256 real hosts took 10 s, and the bar is 5.** The spare's ranks were members after 2 s, and [the other 8](where-the-time-goes.md#a-host-lost-at-full-traffic) were not timed apart from the fetch. The simulator needs 0.3 s with small blocks, so only real machines can show more.
- Each channel learns for itself that a path is lossy, so with several ranks on a host that takes longer.
- While a path drops long packets, a trial holds up its connection for 5 s in about every 17.
- [Beside one TCP flow](sharing-a-link.md) a job makes about as many steps as before, which is a third of the link or just under.

| steps a minute beside one flow, 100 Mbit/s with a queue of 200 ms | |
|---|---|
| before | 14, 16, 16 |
| now | 11, 13, 14, 15, 17, 17, 17, 19 |
| now, on a far busier machine | 12, 13, 14, 14, 14, 15 |
| a wait that was once far shorter is passed over up to 1.6 times itself, not 1.25 | 16, 16, 17, 19, 22 |
| up to 2 times; 2.5 times | 11, 14, 18; 13, 16, 18, 19, 19 |
| 1.6 times, and no peer's window under 150 kB | 13, 17, 17, 18 |
| no window and no limit on what is kept | 22 |

One trace showed a cause: the distance is learnt at the bottom of the other flow's sawtooth, and windows then shrink to 11 to 40 kB at its top.
In another, wide windows waited 450 to 670 ms, probably for TCP's own losses and slow start. No draft gained enough beyond the noise to risk the short queues of slow links, so none was kept.
