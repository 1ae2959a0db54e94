# One connection for a pair of hosts, and one message for a lap

**Decision.** Among many hosts, the ranks of a host share their connections, down to one for each pair of hosts. Entries go in *laps*: a host serves the others in
turn, each with one message of up to 500 kB. Thin and bulk entries take the same way. **Credit stays**, against the plan, because the memory bound counts socket
buffers. But it is now for a connection and not for a merger, and rides on the entries that go the other way.

| question | chosen | others | why |
|---|---|---|---|
| What bounds a stopped rank's sockets? | a window for each connection | not reading, with small socket buffers; grants for open turns | [any design needs peers × window](#why-credit-stays). Reasoned, not built |
| When does credit travel? | with entries; alone only if asked for | whenever a third of the window is merged | with longer messages, 100 packets a MB against 286 |
| How many connections? | so that a rank has about 32 peers, and at least one for each pair | always one; always a rail | 2 hosts of 32 ranks would send through one core. Rails are 16,376 connections a host at 2,048x8 |
| Credit beyond the far end | hop by hop, with a window for each merger | end to end | the far end and the merger would each need room for all, which halves the window. Calculated |
| The order of hosts | h sends to h + k | h trades with h XOR k, and waits for it | nobody waits for a paused partner, and the two ways of a connection alternate, so each brings the other's credit |
| Keeping a message | the channel's, until it is acknowledged | making it again from the input | one rule, also for input that can be read only once |

## Counts

`report_counts_at_scale` (see bench/README.md) runs one host of the job. Its peers give credit at once, so it counts no message of credit or acknowledgement.
The figures before are the design notes'.

| | 256x8 | 1,024x2 | 2,048x8 | bar |
|---|--:|--:|--:|--:|
| messages a host, before | 34,265 | 30,796 | 496,685 | |
| with shared connections alone | 3,832 | 15,294 | 177,407 | |
| and laps, and whole sweeps in a lot | 3,832 | 11,225 | 61,357 | |
@ROW@
| window, kB: before; now | 256; 786 | 57; 113 | 28; 131 | |
| connections of the median host: before; now | 2,040; 280 | 2,046; 1,028 | 16,376; 2,086 | 2,100 |
| of the host with most | 892 | 1,197 | **4,410** | |
| bytes over the floor | 0.943 | 0.972 | **1.066**, from 1.191 | 1.0 |
| busiest merger | 1.059 | 1.046 | **1.153** | 1.1 |

- **The extra bytes at 16,384 ranks** came from coarse partitions. A lot ended with each quantum of sorting, in mid-sweep, so its spans counted as streamed, and a host could not merge its
  ranks' entries. With whole sweeps it sends 275M entries for 304M. About 256M would be the least (calculated): a hot cell has six writes a host there, and their sum needs a remainder.
  The rest was not traced.
- **The busiest merger** was 1.22 in the notes, and the planner has not changed: this is one draw, of a slightly truer sample. A summary has at most four points for each of 16,384 ranks, which we take for the cause.
  More would cost rank 0's link and time, for a link that is already at 1.035. Not tried.
- **The host with most connections** owns hot cells. Their results come from thousands of mergers, along the channel's rails. Sending those through the gateways would put a second relay
  into reads and alarms too, since a channel's lanes share their way. Not built. Gathers also keep to the rails.

## Why credit stays

The trial had no credit, and sockets that the kernel let grow to megabytes each. But a rank may be stopped while all its peers send, and promise 15 counts its sockets. So the sum of what its peers may have
outstanding must fit its share, whoever enforces that. At 1,024x2 that is 512 peers and 58 MB, of which the pool cedes 32. Left to TCP, the same limit would be a receive buffer of under two packets of
the real hosts' size, with a window update for each. And a rank that stops reading also stops hearing votes and plans on that connection, and a detour's relay can't hold back one sender alone.

So 113 kB is the longest message at 1,024x2, and 4,200 messages would need every one to be full, in four passes from three quarters of a pool.

## The race

Storm on 40 hosts of 2 ranks at 60 Mbit/s, 3e6 writes and 4.7e7 cells, stored, with 64 MiB. Four steps over the floor, before this change and with it alone.
**One job each, side by side on a machine at a load of 80 to 100**, so only large differences count. No round failed, and no cell was wrong.

| fault | rails | gateways |
|---|---|---|
| none | 1.35, 1.22, 1.18, 1.17 | 1.39, 1.13, 1.13, 1.10 |
| every 2.5 s some host stops for 0.5 s | 1.33, 1.16, 1.16, 1.14 | 1.41, 1.16, 1.16, 1.15 |
| one link at half speed | 2.56, 1.67, 1.88, 1.90 | 2.32, 1.64, 1.76, 1.60 |
| 0.5% of packets lost | 1.43, 1.29, 1.36, 1.16 | 1.35, 1.12, 1.10, 1.09 |
| three pairs of hosts cut in the first step | 1.65, 1.29, 1.78, 1.21 | **1.90, 1.95**, 1.47, 1.16 |

## The scale model

`bench/model` on a quiet machine, one job each: the first step and the second, over the floor. The busiest link carries 1.03 floors, so the bar of 1.08 leaves 0.9 s for the first pass, the plan and the tail.

| | storm | zipf | graph |
|---|---|---|---|
| 152685a9, in the design notes | 1.39, 1.27 | 1.56 | |
| gateways and laps, with the old throttle | 1.40, 1.22 | | |
| with the first draft of the new throttle | 1.28, 1.56 | | |
| and laps of 24 kB, not 53 | 1.50, 2.00 | 2.20, 2.43 | 2.25, 1.92 |
| and laps of one sweep, 8 kB | 1.97, 1.96 | | |

Under the old throttle, entries leave after 1 s, links then run 92% full with all cores busy, and a tail takes 2 s. Under the draft they ran 97% full, but a few hosts were underfed, and then took in for 3 to 18 s alone.
We had guessed that short messages would load a slow link's short queue more evenly. They were far worse.

## What failed

- **A deadlock in the forwarder.** Records that may have to wait get half of a merger's window, and the rest is for its oldest lap. But a streaming source sends later sweeps first, and those then blocked its own earlier ones.
  Streamed records of the band now count as due. A test of random jobs on 33 hosts found it.
- **A hang on fast links**, which that test's small budgets could not show. A message could cost more than a fast link's share of credit, and never left. Such a one now goes alone.
- **Lazy credit among few hosts.** With 8 hosts and one at half speed, two other links idled for 8 and 15% of their time. Up to 16 peers, a message takes half a window and asks at once.
- **The test of a host with a slow link** went red three times, and two changes to the balancer's thresholds only moved its luck. There were two causes. A link did not count as full while its rank was held by credit,
  with bulk waiting for that very link. And a link that had recovered was underused for a whole step, since the rate grew by 2.5% a round trip. The spared host's delays were 0.18 while slow and 0.31 after, and are now 0.69 and -0.45.
