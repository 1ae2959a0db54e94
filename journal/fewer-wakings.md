# On a slow link, work is done in batches

**Decision.** A full outbox is refilled a megabyte at a time, pages go back to their source 1/32 of a pool late at most, and a merger lets forwarded runs gather
until a gateway needs the room. **The receiving half of a write still costs over three times its roofline.**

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
