# Sharing a link

This throttle has since been [replaced](one-window.md).

No test shows a job starved by another program's queue. The channel's test model, where that queue is a fixed wait of 200 ms, did not show it:
at 2, 10 and 100 Mbit/s, among 2, 3 and 5 hosts, and with the wait from the start or after 2 s, the job got at least 49% of the link. That model has no TCP and drops nothing.

**Decision.** The delay-based throttle stays, with one more rule: once all frames to a peer have waited for over 60 ms for a second, they go in pairs,
and the window grows while the receiver finds that the job has under 60% of the pairs' rate (`share.rs`).
A smaller throttle that was built around that rule alone lost on the scale model, and is kept in the history as d6e3724c to 275b4b88.

Only the model ran on the quiet machine, once for each row and with two steps. All other figures are single runs on a busy one.

| throttle | steps a minute beside one TCP flow | model: first step; second | 64 hosts at 25 Mbit/s, later steps | packets a MB |
|---|--:|--:|--:|--:|
| the release | 4 to 10 | 1.39; 1.27 | 1.13, 1.15 | 220 |
| the same, under gateways and laps | | 1.40; 1.22 | 1.09 to 1.13 | |
| **with the share rule** | 16, 16 | spoilt by a busy host | 1.19, 1.10 (a draft) | 129 |
| one rule, whole messages from 12 Mbit/s | 16 to 19 | 1.28; 1.56 | 1.29, 1.34 | 88 |
| one rule, whole messages from 48 Mbit/s | 18 | 1.46; 1.46 | 1.07, 1.07 | 96 |
| the same, with windows and fragments twice as large | | 1.32; 1.35 | | |

The model's last two rows had 25 and 15 s of waiting for the host's cores, in about 2,000 core-seconds. The other flow runs into one of four hosts,
at 100 Mbit/s with a queue of 200 ms. A step then takes 2.6 to 2.8 s for 1 s alone, which is only just a third. Over the whole minute the flow gets 78 Mbit/s.
With the flow going out of that host, a step takes 1.1 s, and the flow gets 42.

## Why packet pairs

No rule on waits alone can tell another program's queue from 44 of our own senders at 1 Mbit/s: in both, a sender at its least window sees no change.
Nor can the rate that a link has had, since it may have slowed. Two frames that leave together arrive 4 ms apart on the one link, and 40 us on the other.
The first is written with `MSG_EOR`, or TCP would put both in one packet. With real TCP behind `tbf`, single pairs on a link of 7.5 MB/s gave 0.03 to 92 MB/s, so only a median is of use.

The rule first applied after three late frames, which gave 17 to 21 steps. A link at half speed has those too, and the test of its weights failed.
Keeping it on through the other flow's back-offs, with a share of 70%, gave 13, 14 and 17 steps in a debug build, and a kill behind a slowed link took 1.4 s. That was left out.

## The throttle that lost

It dropped the pacer, the window for reads, the rules for distance and the classes of speed. Long frames were acknowledged only with data going back,
or after a second. It passed the tests of news behind bulk at most of its commits, but each change moved one of them by up to half a second; at the last, that of 44 senders took 1.07 s.

| found | effect |
|---|---|
| Pairs as a floor for the sender's own rate | A shaper or a late reader brings them together. A link of 3.1 MB/s was offered 7.5. Bounding the floor by the rate in calm times ended that. |
| No bound on the flight but the budget's | 2 MB on its way to many peers overflowed their queues. A bound of 0.9 MB alone took 64 hosts from 1.29 to 1.12. |
| Windows that narrow in a chance meeting | A peer is seen once a lap, so they stay narrow. A floor of 24 kB alone gave 1.12 too. |
| A peer's window that jumps to its reported inflow | Several ranks' first frames look like a fast link, and kills took 1.0 to 1.2 s. |
| Steering by the mean wait, not the least | 99 packets a MB for 105, and no quicker. |
| A first window of half the flight | Links of 400 Mbit/s idled for 12%. |

**Its open fault.** With 250 hosts on 32 cores, the last host sends its last entries 5 to 7 s after the median one, with bulk waiting for its outlet all the time.
Probably its late turns pass for a queue, which `distance.rs` discounts. That was not traced.

**Packets: the bar of 50 a MB is missed.** At 99 a MB, one rank sent 62 MB in about 1,200 long frames, 700 short ones of bulk, 560 of control
and 1,100 acknowledgements. Each frame draws one of TCP's too. With whole messages of 120 kB and no acknowledgement of ours, about 55 would be left (calculated).
So the bar also needs longer messages, or fewer of credit and control.

## A link that slows sharply

From 1000 to 1 Mbit/s, with a queue of 2 MB, one frame can take over a timeout, and connections were given up after 5 s though no new one could be made.
On the branch, a frame that has been coming for over a second excuses its sender's host, its receiver tells its watchers that it is still reading, and that rank keeps its
connections twelve times as long. A verdict is put off by three timeouts at most, and only while bytes come.

**That is no cure, and it delays verdicts, so it was left out.** On the throttle that lost, a healthy rank was named in 3 of 6 jobs, and without it in 5 of 6. On this one it was named in 4 of 4.
A voter that gets no byte from the slow host still gives up its own end. Not tried: keeping all connections for several timeouts where the kernel has `TCP_RTO_MAX_MS`.
