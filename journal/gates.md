# Gates: fewer and fuller packets

*This design is gone, and 841e17a is the last commit with it. [ending-an-exchange](ending-an-exchange.md) has what replaced it.*

## The problem

On [256 real hosts](full-size.md#the-fourth-run-256-hosts) a storm step took 2.2 times its floor, with the links half empty. Of the slowest host's 124 core-seconds, 50 were
the kernel's and 25 were stolen. Each rank sent each of its 255 peers a parcel of about 34 KB, once a sweep, and each parcel drew acknowledgements and credit after it. The mean packet had 8 KB.

We had twice concluded that the kernel's time goes by bytes. So this time we asked the network alone. `bench/plain_tcp.c` moved 400 MB a host among 8 machines at 500 Mbit/s:

| message, bytes | tiny replies to each | packets sent | core-seconds in the kernel, median host |
|--:|--:|--:|--:|
| 240,000 | 0 | 12,000 | 2.3 |
| 59,000 | 0 | 14,000 | 2.9 |
| 30,000 | 0 | 27,000 | 3.7 |
| 30,000 | 3 | 66,000 | 4.3 |
| 8,000 | 0 | 91,000 | 7.5 |

So half of it goes by bytes, and the rest by messages. A tiny packet that follows another closely costs little.

## The options

| | gains | why not |
|---|---|---|
| Wider lots | any factor | Accumulators leave the cache, and at their widest, the budget. |
| Send two or more sweeps of a lot together | 2x | Beyond the merger's two open sweeps it can deadlock. |
| Relay frames in the channels, along the sender's rail | 8x | Eight acknowledgements still come back one by one, and it changes the code that handles faults. |
| **One pair of ranks carries all that a host has for another** | 8x | Chosen. It costs a copy through shared memory. |

Only the last was built. YGM routes its messages alike, between one pair of ranks for each pair of hosts.

## What we built

Host g's *gate* for host h is its rank in seat (g + h) mod its ranks. The speaker on that rail holds a sweep's parcels for g until all are encoded, and writes them at once. Only the last asks
for an acknowledgement. The gate passes each to its merger.

- **The credit is pooled** for the eight mergers, so parcels must wait at the gate until their sweep is open. Otherwise a later sweep could take the merger's credit from the oldest.
  The pool gives an eighth to the way from gate to merger, and the memory bound is as before.
- **A burst never waits across sweeps.** A second reader removed that rule, and jammed 1 of 440 random jobs. Our first tests had missed it; one now holds it.
- **The plan decides**, from the samples. A host that writes only to its neighbour would leave all its merging to one rank, so gates are used only if no gate has over 1.25 times its share.
  They also need twice as many hosts as a host has ranks, and parcels of under 8,192 entries. Without samples, as under the direct policy, there are none.

## It first made things worse

Packets halved and the kernel's time fell by a fifth, but on 32 machines the step went from 1.08-1.18 times its floor to **1.33-1.48** (145ccb3). A rank's whole window now went to two or three
receivers. When several bursts met, a queue overflowed: a host resent 700 segments in two steps. With a window of one burst few were lost, but links stood idle instead.

16 machines of 2 cores and 8 ranks at 500 Mbit/s, `bench storm --writes 5e6 --cells 2.5e8`, one job each. The constants were changed by hand.

| | longest burst | least time in flight | x floor, two steps | segments resent, four hosts |
|---|--:|--:|---|---|
| no gates | | 75 ms | 1.19, 1.03 | 310-650 |
| gates | 384 KiB | 75 ms | 1.36, 1.32 | 650-730 |
| | 384 KiB | 30 ms | 1.37, 1.30 | 260-410 |
| | 384 KiB | 10 ms | 1.30, 1.27 | 110-150 |
| | 118 KiB | 75 ms | 1.22, 1.23 | 470-590 |
| | 118 KiB | 40 ms | 1.19, 1.13 | 90-210 |

So a burst is cut at about 90 KiB when the window is nearly full, and the window is shorter (95f9933, a5ad023). On `bench/throttled 32x8 250 storm --writes 4e6 --cells 2e8`, a second
step took 1.14 times its floor with 40 ms, 1.20 with 75 and 1.27 with 150. Without gates it took 1.10. With the cores as the limit, 40 and 75 ms could not be told apart.
We took 50 without measuring it, as a hedge for ranks that acknowledge late.

**Where links are the limit and cores are spare, gates still cost a few percent.** On 32 machines, in turn: 1.19, 1.16 and 1.18 times the floor with them (40 ms), and 1.34, 1.15 and 1.08 without. On `64x4 100 storm --writes 4e5`
they cost 5%, since a rank has only 32 bursts and the last ones leave links idle. So a round of under 512 bursts a host uses gates only if whole bursts are small. There they gain:
`64x4 100 storm --writes 2e4` took 0.092 and 0.088 s, against 0.101 and 0.109.

We first drew that line at 8,192 entries a burst, believing that the standard race lay above it. It did not: calm then took 1.045 times as long as under the direct policy, which has no gates. Medians of 18 steps, in turn:
1.320 s with that line, 1.283 with half of it (3c17b70), 1.295 before gates, and 1.266 for direct.

## At full size

A host sent 85,000 packets in a storm step, of 20 KB on average, and the median host spent 21 core-seconds in the kernel, against 44. [The fifth run](full-size.md#the-fifth-run-the-bar-is-met) has the rest.
It had other machines, so that is no fair comparison. The fair ones are the 32 machines above: 42,000-44,000 packets against 73,000-75,000, and 9-11 core-seconds against 14-15, though the older build
ran first and so paid more for fresh pages. An earlier pair, both warm, had 9-10 against 11-13.

## What is left

- The window should follow the delay that it sees, and not a constant. At full size the median host was idle for 45% of a step, so a longer one may well have been faster.
- Finished pieces do not go through gates. A hot owner's host still takes tens of thousands of small ones.
- The statistics don't say whether a round had gates.
