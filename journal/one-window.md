# One kind of window, on a shared clock

**Decision.** Ranks share a Lamport clock, so a receiver knows each frame's one-way wait, and reports it. One kind of window follows those waits: once for the host's own link,
and once for each peer, which narrows only while that peer says that a queue stands there. The pacer, the token bucket, the classes of speed, the bases of each path and the packet pairs are gone.

All figures are single jobs on a busy machine (a load of 60 to 145 on 32 cores), or simulated. The rows are drafts, under the data path as it was before the schedule.
They are 64 hosts of one rank at 25 Mbit/s, with storm, 2.5e6 writes and three steps. The model of 250 hosts was not run for this page.

| throttle | median step over the floor; the worst | packets a MB, MTU 9000 | a kill among 12 hosts of 24 Mbit/s, simulated |
|---|--:|--:|--:|
| as it was | 1.14; 1.20 | 427 | under 1 s |
| none, and about 1 MB in flight | 1.07; 1.14 | 311 | not run |
| a token bucket on the shared clock | 1.12; 1.18 | 317 | 0.7 to 1.1 s |
| windows, each narrowed by any late trip | 1.15 and 1.22; 1.31 | 305 | 0.8 to 1.1 s |
| narrowed only if the receiver is crowded | 1.07; 1.18 | 260 | 0.9 to 1.0 s |
| **and the host's window spread over its round trip** | 1.02; 1.17 | 255 | 0.85 to 0.95 s |

The last row was spread over 0.85 of the trip. It became 0.7, since a link that had recovered was held back. The token bucket is in the history, as "Keep the draft that paced a host's link on the shared clock". [Later runs on real hosts](real-machines.md#third-question-which-rules-spare-a-starved-host) led to a shorter queue.

## On 256 real hosts it was no gain

A draft ran against the old throttle, both under the schedule, on hosts of which a few lost up to 90% of their cores at times.

| floors | first steps | later steps | median link | dropped |
|---|---|---|--:|--:|
| old | 1.48, 1.50 | 1.34, 1.45 | 91% | none |
| new | 1.66, 1.94, 1.71 | 2.16, 1.73, 1.30, 1.34 | 100% | 4 to 6% |

Starved hosts fell further behind. Two rules for such hosts were added afterwards (`TAXING_BYTES_PER_S`), and had not run there when this was written.
The drops probably come from the 60 ms that the best frame may wait on a fast link, where the receivers' queues hold about 80.

## The tail of underfed hosts

A trace of every acknowledgement in the fourth row showed it. A peer is seen once a lap. Its frame waits in the sender's own queue, meets another by chance, or waits for TCP's slow start,
and the median wait was 90 ms. Each such wait narrowed that peer's window, and nothing widened it before the next lap. The median window was 30 kB and a tenth were under 8 kB, so a host's
memory for the flight was spent on messages that trickled. With the receiver's word the median was 189 kB.

A second cause in the earlier throttles follows from their code, and was not traced: each pair's least delays were measured under load, so a queue on the way back counted as one on the way out.

## Packets: the bar of 50 a MB is missed

The trial's `packets` gave 96, where it gave 129. A capture of one host's 11,900 packets, for 123 MB:

| kind | packets |
|---|--:|
| bulk: 2,500 frames, of 49 kB on average | 3,550 |
| our acknowledgements | 2,500 |
| credit, and other control | 790, 250 |
| probes and echoes | 60 |
| TCP's bare acknowledgements | 4,270 |

A message is kept until it is acknowledged, and a lap of a large job does not fit the budget, so its acknowledgement can't wait for the data that goes back. Without any of ours, about 55 would be left,
and 43 without credit (calculated). That needs messages that can be made again from the input. Letting only short frames wait would give about 78 (calculated), and was not built. Nor was `SO_RCVLOWAT`.

## Other programs' traffic

Steady waits that holding back does not shorten are passed over, which serves for distance too. Beside one TCP flow into one of four hosts, it made 18 and 15 steps a minute. A draft made 22 and 16, and 12 in 41 s.
The old throttle made 16, and the case asks for 16, so there is still no margin. In a trace the windows stayed over 100 kB. So what is left is probably TCP's own losses, and 200 ms for each hop of the commit.

## What failed

| idea | result |
|---|---|
| The least wait ever as distance, up to 50 or 60 ms | With several ranks on a slow link, the first waits are a queue. Kills took 1.3 s. |
| Any steady wait as distance | A packet's own 11 ms at 1 Mbit/s passed for it, windows grew eightfold, and a kill took 6.8 s. |
| The outlet's distance as every peer's | A sender whose last peer was the slow host took that queue for its own distance: 4.3 s. |
| Distance only from late trips | One of about the allowed time held a window at 4 kB, and a first step took 9.5 s for 1.2. |
| A rate over 30 ms, to start sooner | One long frame made a link of 1 Mbit/s look like 8. |
| More memory in flight, or a queue bounded by it, against idle links beside a slow host | More idle time, or no less. |
| Six other measures of a full link, for the statistics | Each failed about one draw in four of the test of a straggler. The one that stayed failed one in nine. |

The constants were chosen against the simulator's tests, on several seeds. Some still hang on chance: on other seeds the weights of a recovered link failed in two of four,
and the idle links beside a slow host in three of four, once the first pass had become short.
With 44 senders to 1 Mbit/s, kills from 4 s on took 0.5 to 0.9 s, but one at 3 s took up to 1.1 s in late drafts.

## A link that slows sharply

**Not cured.** With real TCP, a queue of 2 MB and 1000 or 100 Mbit/s falling to 1, a living rank was named in 3 of 3 jobs, as with the old throttle. That queue fills in 16 ms, before any acknowledgement, and drains in 16 s.
While it is on the way in, the host gets none of TCP's acknowledgements, and so can say nothing new: to the voters that is a cut. A cure needs signs of life in datagrams, or other ranks that vouch for
a host whose bytes they still get, and connections that are kept meanwhile.
