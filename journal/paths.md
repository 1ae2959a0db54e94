# Judging a path by what it delivers

**Decision.** A way that has delivered nothing for 1.5 s, at once or in spells, is raced, and left for one that brings back a probe and then a *trial*: a probe as long as the stuck frames, up to a full packet.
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

## What is left

- **A host that loses 15 to 40% of its packets** is slow, and not named for certain. At 15% steps took 5 to 16 s for 1.1. At 30% none ended in 40 to 50 s, and the host was named in one fault of three. It needs to be moved like any slow host: failing it would end a job without spares.
- **Where all paths lose packets, a detour gains nothing**, and costs a tenth in the table above.
- Each channel learns for itself that a path is lossy, so with several ranks on a host that takes longer.
- While a path drops long packets, a trial holds up its connection for 5 s in about every 17.
- [Beside one TCP flow](sharing-a-link.md) a job makes about as many steps as before, which is a third of the link or just under.

| steps a minute beside one flow, 100 Mbit/s with a queue of 200 ms | |
|---|---|
| before | 14, 16, 16 |
| now | 11, 13, 14, 15, 17, 17, 17, 19 |
| a wait that was once far shorter is passed over up to 1.6 times itself, not 1.25 | 16, 16, 17, 19, 22 |
| up to 2 times; 2.5 times | 11, 14, 18; 13, 16, 18, 19, 19 |
| 1.6 times, and no peer's window under 150 kB | 13, 17, 17, 18 |
| no window and no limit on what is kept | 22 |

One trace showed a cause: the distance is learnt at the bottom of the other flow's sawtooth, and windows then shrink to 11 to 40 kB at its top.
In another, wide windows waited 450 to 670 ms, probably for TCP's own losses and slow start. No draft gained enough beyond the noise to risk the short queues of slow links, so none was kept.
