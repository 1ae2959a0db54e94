# Pacing: a full link, but no flood

## The decision

On a slow link, four rules keep every link busy in both directions, and no queue overflowing.

1. A rank keeps only a *window* of bytes in flight: a fixed amount, and what is delivered in a certain time.
   While it receives faster than it sends, [the window widens](#late-acknowledgements).
2. Within a sweep, host h visits the hosts from h + 1 on, and encodes only 8 messages ahead of its link.
3. Messages leave in the order in which they were begun, once those that wait have 4 KB *on average*.
4. The plan evens out each *phase*, and not only the whole round. A phase is one sweep, or several: there are at most 8, and a taker's part
   of one is at least 4% of a fair share. An owner sheds the same part of each phase, and each is dealt over all takers.
   That was not enough at full size: see [level-in-time](level-in-time.md).

## The problem

Sending to all peers at once takes up to four times as long as sending to four: queues overflow, and TCP stalls for whole
timeouts. Credit does not prevent that, since it bounds each pair and not their sum.

With rules 1 and 2 alone, `bench/run 64x4 100 W 4e5 2e7` took 1.17 floors on storm, but about 1.5 on zipf, wide-shore, surge, graph and
wide-values. The bytes were right (1.01 to 1.04 floors on the busiest link), so links stood idle. We read every link's counters each 20 ms,
counted the switch's drops, and noted when each merger closed each sweep. That showed two causes.

**Sweeps were uneven.** An owner shed the front of a stretch and kept its end, and a taker got one contiguous range. Each lies in one sweep. On
wide-shore some links received nothing for the first 450 ms. The mean link was below 70% from 1.0 s on, and a few worked alone until 1.45 s.

**No sweep closed before the end.** Each message waited until it had 16 KB, and on zipf a sweep gives it 7. So only the messages for the
heaviest mergers, on hosts 9 to 20, left early. All hosts sent those at once, and the switch dropped about 300 packets on each of those links.
The other messages left with all three sweeps in them, so sweep 0 closed at 600 to 800 ms of 850, and all results came in a lump. Some steps ended with a timeout of 200 ms.
With rule 3 nothing is dropped, and sweep 0 closes at about 380 ms.

## The options

Times the floor, with 256 ranks on 32 cores that other jobs were using too. Most are the median of three steps. Four runs of one build on surge gave 1.47 to 1.59, so small differences mean nothing.

| | storm | zipf | wide-shore | graph | surge |
|---|--:|--:|--:|--:|--:|
| rules 1 and 2 | 1.17 | 1.54-1.91 | 1.57 | 1.44-1.49 | 1.54-1.62 |
| deal each sweep over all takers, but shed as before | | 1.49 | 1.63 | | |
| the same, with tiles of 16K values | | | 1.49 | | |
| rule 4: shed and deal by phase | | 1.58 | 1.28 | | |
| and hosts visited in bit-reversed order (dda813a, removed in ce9a195) | | 1.52 | | | |
| or in a random order; or by the golden ratio | | 1.57; 1.59 | | | |
| **rules 1 to 4** | 1.14 | 1.32 | | 1.34 | 1.47-1.62 |
| and tiles of 16K values | | | | | 1.55 |
| and a fixed amount of 384 KB for 768 | | | | | 1.47 |
| and short results before long ones | | | | | 1.53 |

On storm, before rules 3 and 4:

| option | times the floor |
|---|---|
| encode everything at once, against **8 messages ahead** | 1.25, against 1.17: ranks that run ahead take cores from those that have yet to start |
| hold results back, to fill the last gap | no gain |
| seal messages at 8 KB | no gain |
| a fixed amount of 320 KB and 40 ms; **768 KB**; 1 MB | 1.32; 1.17; the same |

We did not build an aggregator that serves its destinations evenly by bytes across sweeps. A taker whose range lies in the last sweep would still
return it at the very end, and raw entries out of order could deadlock on credit.

Rule 4 costs ranges in the plan. With parts of 2% of a share, Tidewater's plan for 1,000 hosts outgrew its 20 KB. With 4% it has one phase, as before.

**Wrong guesses.** We took zipf's drops for a convoy: senders pass hosts 0 to 8 quickly, since those take little, and would reach host 9 together. Three other orders
dropped as many packets, on the same links. We also suspected the kernel's time for small packets, but rule 3 sends more packets and is faster.

## Where it stands

At ff28f80, on the same busy machine. Storm's link skew is 1.02, and its worst step 1.04 times the median or less.

| | storm | calm | zipf | halo | surge | wide-values | graph | wide-shore | islands | stencil | ordered | unequal |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| times the floor | 1.17, 1.20 | 1.06 | 1.24 | **1.31** | **1.51** | 1.36 | 1.33 | 1.14 | 1.12 | 1.05 | 1.04 | 1.01 |
| the aim | 1.2 | 1.15 | 1.3 | 1.25 | 1.45 | 1.45 | 1.45 | 1.45 | 1.45 | 1.45 | 1.45 | 1.45 |

On faster links, with 5e6 writes a rank and 3.2e7 cells, in seconds against 6707c7e in the same run:

| | 8x4 calm | 8x4 storm | 16x2 calm | 16x2 storm |
|---|---|---|---|---|
| 1 Gbit/s | 1.12 against 1.13 | 0.94 against 0.99 | 0.73 against 1.00 | 0.60 against 0.93 |
| 10 Gbit/s | 0.25 against 0.39 | 0.20 against 0.37 | 0.26 against 0.32 | 0.28 against 0.46 |

**Surge misses its 1.45.** Its floor is only 321 ms, and its links carry 302 ms of bytes. A step of 517 ms:

| ms | the mean link | |
|---|---|---|
| 0-35 | idle | the ranks leave the benchmark's barrier |
| 35-100 | idle | the first pass, the plan, cutting and the first encoding, with 8 ranks on a core |
| 100-400 | 63-100% | entries, then results and copies |
| 400-500 | 48%, then falling | a few links finish alone |
| 500-517 | idle | the commit |

Our reading is that nearly all that a hot owner's link receives is results and copies, which exist only once a sweep has closed. So it starts late, and has a full load.
Sending before the plan, or a short first sweep, would address that. Neither was tried.

**Halo misses too.** Stored, it took 1.25 to 1.31 floors. Bare, it takes 84 ms against `mpi-local`'s 42, where the aim is 1.25 times. Its links work for only 12 ms.
A write takes 17 ns of a core against `mpi-local`'s 11. Of the samples, 27% are in exact
addition, 24% in the vectorised passes, 6% in sampling, and 20% in the kernel.

## The window

We limit bytes and not peers, because a message is anything from 100 bytes to 64 KB. The figures from here on are of the first
data path (6707c7e), whose messages were called parcels. Since e747955 the time in flight is no longer 30 and 75 ms: it grows from 10 to 70 ms as a round goes on.

The testbed is `bench/throttled 64x4 100 storm --writes 4e5`, three steps each, on a very busy machine; its queues
hold 100 ms. The machines are 16 hosts of 8 ranks at 500 Mbit/s, with `--writes 1e7 --cells 2.5e8`, one step each.
Differences under 5% are noise.

| window | testbed, s | machines, x floor |
|---|---|---|
| the larger of 512 KiB a host and 40 ms | 1.18-1.19 | 1.30 |
| 512 KiB, 70 ms | 1.17-1.24 | 1.26 |
| 512 KiB, 100 ms | 1.27-1.38 | 1.24 |
| 256 KiB, 40 ms | 1.21-1.31 | |
| 1 MiB, 40 ms | 1.22-1.29 | |
| 2 MiB, 40 ms | | 1.21 |
| 8 MiB, 40 ms | | 1.19 |
| the sum of 512 KiB and 40 ms | 1.21-1.33 | 1.33 |
| 256 KiB and 40 ms | 1.14-1.21 | |
| 512 KiB and 25 ms | 1.13-1.19 | |
| 1 MiB and 30 ms | | 1.22-1.26 |
| 2 MiB and 40 ms | | 1.25 |

The two want different things. The testbed's shallow queues punish a large window. On the machines, where eight ranks
share two cores and acknowledge late, larger is better. We took the sum of 640 KiB and 30 ms, between the best of each.

**A least time in flight.** That sum is 81 ms of a 100 Mbit/s link but only 35 ms of a gigabit's. So the window is now also
at least 75 ms, which at 100 Mbit/s is less than before. On 8 machines of 4 cores and 16 ranks at 1000 Mbit/s, with
`bench storm --writes 1e7 --cells 5e8`, three jobs of two steps each, in turn:

| at least | x floor | |
|---|---|---|
| as before | 1.27, 1.19; 1.19, 1.18; 1.20, 1.18 | |
| **75 ms** | 1.20, 1.16; 1.16, 1.13; 1.14, 1.11 | better in all six pairs |
| 150 ms | 1.17, 1.13; 1.18, 1.17; 1.37, 1.39 | and 3% more bytes, probably because bursts made the link look fast |

## The flight grows with the round

On 32 machines of 8 ranks at 500 Mbit/s, short steps took about 0.44 s or about 0.62, and little between. The difference is TCP's least timeout of 200 ms, after a packet is lost near the end.
More in flight loses more. One [job](results/32x8-flight.jsonl) for each figure, storm, with the segments that one host sent again:

| in flight | 4e5 writes, s | resent | 5e6 writes, s | resent |
|---|---|--:|---|--:|
| 20 ms | 0.51, 0.44, 0.43, 0.45, 0.45, 0.47, 0.44 | 166 | 5.19, 5.16, 5.26 | 185 |
| 35 ms | 0.58, 0.60, 0.65, 0.63, 0.42, 0.43, 0.43 | 190 | 4.72, 5.13, 6.17 | 313 |
| 75 ms | 0.64, 0.66, 0.65, 0.61, 0.62, 0.58, 0.58 | 444 | 5.45, 5.29, 5.17 | 1,877 |
| 150 ms | 0.72, 0.56, 0.63, 0.53, 0.60, 0.50, 0.56 | 1,584 | 4.87, 4.98, 5.06 | 4,044 |

A short round wants little in flight, and a long one, which can afford a loss, somewhat more. So the flight is a 32nd of the round's age, from 10 to 70 ms.
Short steps then took [0.48 s](real-machines-of-0.1.md#on-32-machines-measured) in the median.

**Lowering TCP's least timeout to 40 ms** was the other option. Short steps took 0.55 s against 0.61 in the median, but long ones 5.68, 6.67 s against 5.08, 5.51. It was dropped.

[The first trials](results/32x8-early.jsonl) on those machines, before this change, in seconds:

| | the second data path | 6707c7e |
|---|---|---|
| storm, 5e6 writes | 5.51, 4.88, 4.86; with a smaller budget 5.12, 4.81, 4.79 | 5.04, 5.16, 5.13 |
| storm, 4e5 | 0.79, 0.62, 0.62 | 0.56, 0.54, 0.62 |
| halo, 4e5 | 0.14, 0.13, 0.40 | 0.18, 0.17, 0.18 |
| storm, 1,000, median of nine | 0.063 | 0.044 |

## Peers or bytes?

The tables above only vary the bytes, so we built the other way too (356b953, removed in fe17d10): no window to speak of,
and at most so many peers with unacknowledged data for each rank. `bench/throttled 64x4 100 storm --writes 4e5` on a
quiet machine, one run of four steps each:

| limit | 1 peer | 4 peers | 16 peers | none: all 63 at once | the window |
|---|---|---|---|---|---|
| times the floor | 1.51 | 1.34 | 1.25 | 1.33 | 1.30, 1.35, 1.40 in three runs |

One peer is clearly worse, since a rank then waits for each acknowledgement. The rest is within the noise. Sixteen of these parcels are
about as many bytes as the window, but parcels of other jobs are much smaller or larger, so we kept the window.
The testbed dropped no packet even with no limit: its sender's own queue holds TCP back. So it can't show the flood
that the design notes measured on real machines, and that figure is still our only evidence against *all at once*.

## Wrong guesses

- **Unequal shares.** The link dipped slowly before each pass, as if some rails finished alone. A window in
  proportion to a rank's own rate has nothing that makes shares equal, and adding a fixed amount does. We kept the
  sum for that reason, but the dips stayed. See [exchange.md](exchange.md) for what we tried next.
- **Small packets.** The machines' tunnel took a fifth of their cores, and we blamed acknowledgements and credits.
  Larger parcels and fewer of both cut the packets from 136,000 to 95,000, and system time only from 41 s to 38. It goes by bytes.
- **BBR**, the machines' default, might pace short flows badly. Cubic gave 1.25 against 1.30, in one run each: too
  little to override a machine's setting for. It was a right guess after all: see [slow-links](slow-links.md#the-odd-slow-step).
- **One fast period means a fast link.** A longer period, with the same threshold in bytes, made a 500 Mbit/s link
  look fast. Entries went unmerged, and the step sent 21% more. The threshold is now a rate, and needs two periods.

Replies to reads have a small window of their own, so that data for a dead rank can't hold them up. The outside
check found that need: see [bugs-found.md](bugs-found.md).

## Late acknowledgements

In `bench/model storm` the median host ended at the floor, and two or three others then sent alone for up to 5 s. Each had taken in 3 to 10% more than the mean, so its inbound queue
was full for most of the step. Its acknowledgements waited or were dropped there, its window was full 99% of the time, and it sent at 60% of its link. That is the old trouble of two-way TCP traffic.

![Before](plots/model-storm-late-acks.svg)
![After](plots/model-storm-widened.svg)

| the window | each step over the floor, in one run on a busy machine |
|---|---|
| takes the rate of the inflow for its second part, if that is higher (9f449b6) | 1.42, 1.16, 1.30 |
| is multiplied, up to three times, until the rank sends 95% of what it receives (bc5f4fa) | 1.22, 1.12, 1.08 |
| and TCP's timeouts grow linearly (`TCP_THIN_LINEAR_TIMEOUTS`) | 1.21, 1.15, 1.08 |
| **the first rule, and only the fixed amount is multiplied** (c166b17) | 1.22, 1.14, 1.17 |

The last was chosen [on 256 machines](full-size.md#the-eighth-run-slower-machines), where the whole window's widening gained nothing and brought resends back.

The first rule was right about the evidence, but too weak: the fixed amount is three quarters of the model's window, and it left that alone. We had blamed the smaller pool and its eight passes.
Only each laggard's own counters showed that its link was half idle while it had plenty to send; the plot's median hid that.

**The model still has 80 to 200 resends a step**, nearly all to those same hosts. With 249 senders and a queue of 49 packets, some connection loses its one packet for 5 s on end. Linear timeouts
changed nothing. Only receivers that grant each packet would, since even one message of credit for each sender is many times that queue.

Less credit does lower them, at a price. With the pool's quarter not ceded, so that a host has 24 kB in place of 54, three steps had 27, 80 and 11 resends and took 1.42, 1.33 and 1.27 floors.
Straight after, with it ceded, they had 102, 125 and 233 and took 1.20, 1.11 and 1.08. We keep the time.
