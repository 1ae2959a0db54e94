# Pacing: a full link, but no flood

## The problem

The design notes found that sending to all peers at once takes up to four times as long as sending to four: queues
overflow, and TCP stalls for whole timeouts. Credit does not prevent that, since it bounds each pair and not
their sum.

## What we built

Host h visits the hosts from h + 1 on, so at any moment each is sending to a different one. And a rank keeps only
a *window* of bytes in flight. We limit bytes and not peers, because a parcel is anything from 100 bytes to 60 KB:
the number of peers at once follows from it. The window is a fixed amount, plus what was delivered in the last period.

## Choosing the two numbers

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
