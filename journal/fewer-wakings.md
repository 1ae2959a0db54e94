# On a slow link, work is done in batches

**Decision.** A full outbox is refilled a megabyte at a time, pages go back to their source 1/32 of a pool late at most, and a merger lets forwarded runs gather
until a gateway needs the room. While bulk waits for the link, [events come in batches](#batches-of-events) too. **The receiving half of a write still costs over three times its roofline.**

| option | the engine's ns a write, user and kernel | wakings a step | outcome |
|---|---|--:|---|
| before | 102.6, 96.3, 92.6 | 1,065 | |
| **those three batches** | 91.9, 86.5, 90.2 | 1,030 | kept. They were not timed one by one. Returns of pages fell from 560 to 250 |
| and no waking by a rank of the host for 16 ms | 83.8, 78.8, 79.9 | 715 | the next is better |
| and no waking at all for 8 ms | 77.3, 74.6, 71.5 | 455 | removed: on 64 real hosts it saved 2 to 3% of the cores, and no time. It is *Let a rank that is far ahead of its slow link take its events in batches* |
| the three batches, without the benchmark's memory meter | 85.0, 84.0, 82.6 | 1,050 | no gain of the library's |
| tables in huge pages | | | not built: a table is half of one. About 1 ns (a guess) |
| the gateway lends its message to the mergers | | | not built: it saves two copies and two checksums, about 1.5 ns (calculated), and needs a second pool |

Those are second steps on a quiet Zen 3, in turn. Each took 1.00 to 1.06 floors, since the links were the limit.

## The problem

Our user time was 21 core-seconds a host among 256 real hosts, and 12 among 64, while `report_cost_of_a_write` accounts for 10.
In the profiles of two of the 256, the vector loops were 55% of it, and the additions among them 6%. Copies were 5%.
About a third was a flat tail: malloc, B-trees, timers and the rest of a turn, none much over 1%.

To see that on one machine, we patched a build to share its connections from 2 hosts on, with a pool of 16 MB, half the outbox and the credit of 256 hosts.
Its runs are then about as long as the real ones, and it takes four passes. Its user time was 62 ns a write on a busy machine, against 66 on the real hosts.

```sh
CORES=2 COSCATTER_SIMD=avx2 bench/throttled 16x8 500 storm --writes 4e6 --cells 1.25e8 --warmup 0 --steps 2
```

Four ranks share a core, so each waking finds cold caches and predictors. By the table one costs about 110 µs, as much as 3,500 writes do in the report.
What woke one rank after the batches, at 250 Mbit/s:

| a frame of bulk | a part of one | a far acknowledgement | a forwarded run | a near acknowledgement | other near messages | a timer |
|--:|--:|--:|--:|--:|--:|--:|
| 216 | 168 | 117 | 160 | 137 | 121 | 97 |

So no one message is to blame, and only a pause removes many.

## The receiving half of a write

The same job with its cores saturated, as the slowest host's are, on a busy Zen 5 with AVX2. All user time was 52 ns. Blocks are ten times as large for their writes as at full size.

| stage | ns a write | the trial in C | roofline (calculated) |
|---|--:|--:|--:|
| decode | 1.8 | 1.5 for both | 0.3 |
| add runs | 2.6 | | 1.2 |
| round, scaled to full size | under 0.1 | | |
| copies and checksums, of both directions and the stored copy | 3.8 | none | 0.8 |

The trial adds 64 runs of a tile while that is in the cache, and has fixed-width values, which take 4.7% more of the link. Our windows let about five runs gather. More would take room from the pool, and so cost a pass.
The report's stand-in has one warm table and no wakings, so it shows none of this.

## Wrong guesses

- **That cold tables were the growth.** The additions took 1.3 core-seconds among 64 hosts, and 1.3 to 1.6 among 256.
- **That returns of pages were most of the wakings.** They were 40% of the messages, but came together with others.
- **That fewer wakings would shorten a real step.** That waits for a starved host, which presumably seldom sleeps.
- **That a small outbox should be refilled in batches too.** An eighth of it is less than a message, so it only got smaller. A simulated test of stragglers then read 1.2512 against its limit of 1.25. The first megabyte no longer counts.

## Batches of events

With [receipts](receipts.md), a rank woke every 7 ms, and each waking cost about 135 µs. So the pause is back, by a simpler rule. While a scatter's bulk waits for a slow link, nothing wakes the engine for a quarter of a round trip.
That is at most 17 ms, and less if a quarter of a ring would come meanwhile. The scheduler's account is then read more seldom, and the channel's timers pass over peers that have none. Those two were not timed alone.

**It saves a tenth to a fifth of the engine's time on one machine, and 3% of a real host's.** Among 256 hosts the step did not change. Among 500 of one core, later steps took 2.41 to 2.45 floors, for 2.60 and 2.66.

One job each on a very busy machine, in later steps. The second shape shares one connection between two hosts, as 256 do.

| option | `40x2 40`: wakings a rank | core-seconds | `18x8 400`: wakings a rank | core-seconds | outcome |
|---|--:|--:|--:|--:|---|
| before | 1,269 | 30.8, 28.6 | 560 | 32.2, 24.1; 31.2, 24.5 | |
| **batches** | 538 | 24.6, 23.3 | 270 | 28.8, 22.0 | kept. The second shape ran a draft |
| a merger's word to its gateway needs no prompt acknowledgement | | | | 29.9, 24.6 | no gain |
| no memory meter, and fewer readings of the scheduler's account | | | | 25.6, 22.9 | the meter is the benchmark's, and stays |
| time slices of 12 ms | | | | | no gain that 2x8 on four cores could show |

On a quiet machine, 781f0c47 against 7f5ca278, which also has [entries before results](rotation.md#why-40x2-lost) and [smaller buffers](bug-slab-for-each-turn.md). Three jobs each in turn, with the shapes side by side. The first job of 781f0c47 was disturbed.

| stored storm, medians | before: first step; later ones, in floors | whole job's core-seconds | after | core-seconds | bar |
|---|--:|--:|--:|--:|--:|
| `120x1 25`, 4 cores | 1.81; 1.53 (1.42 to 1.69) | 306 | 1.68; 1.50 (1.36 to 1.65) | 300 | about 1.31; 1.17 |
| `40x2 40`, 7 cores | 1.30; 1.18 (1.15 to 1.24) | 337 | 1.24; 1.17 (1.13 to 1.22) | 293 | 1.13 in later steps |
| `18x8 500`, 16 cores | 1.47; 1.28 (1.20 to 1.43) | 880 | 1.44; 1.26 (1.23 to 1.41) | 828 | |

The later steps' gains lie within the noise. A spare's first commit after a kill came after 1.95 to 2.02 s, for 1.88 to 1.97.

**What is left.** Before the change, the engines of 120x1 spent 26% in the data path's kernels, 21% in the testbed's network, and about as much in system calls. The rest is flat: no function has over 1%, but for copies with 3%.
A turn costs about eight small packets: the ask, the "go", our acknowledgements, and TCP's of those. Only longer turns would save many.
