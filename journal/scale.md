# Scale: 2,048 real ranks on one machine, and a model of 16,384

**Problem.** Some costs grow with the number of ranks, and show in no small test. One machine can run
Tidewater's 2,048 ranks as 256 pretend hosts, if the inputs are small. Bytes and counts then mean what they
would on a cluster. Times don't.

## Measured

    cargo xtask scale

Storm, 2e4 writes a rank into 1e6 cells, 8 ranks a host, a budget of 16 MiB, stores in `/dev/shm`, three steps,
at 7f63e90. Counts and skews are those of the worst rank or host in the worst step. The 32 cores were shared
with other work, and the same step at 2,048 ranks took from 3 to 55 s in different runs. So the times
say nothing about the two policies.

| ranks                                |     128 |     512 |    2048 |
|--------------------------------------|--------:|--------:|--------:|
| join, s                              |     0.1 |     0.4 |     3.4 |
| median step, s                       |    0.04 |    0.23 |    5.01 |
| median step, s, direct               |    0.03 |    0.18 |   11.88 |
| mean link, MB                        |    1.19 |    0.98 |    1.26 |
| mean link, MB, direct                |    1.17 |    0.97 |    1.29 |
| busiest host over the mean           |   1.036 |   1.065 |   1.108 |
| busiest host over the mean, direct   |   1.106 |   1.562 |   2.172 |
| busiest merger over the mean         |    1.17 |    1.13 |    1.24 |
| busiest merger over the mean, direct |    4.17 |    4.20 |    3.92 |
| planning, % of bytes                 |    0.22 |    0.61 |    0.90 |
| messages for planning                |      30 |      32 |      32 |
| messages for commit, median step     |      36 |      44 |     251 |
| sockets                              |      25 |      73 |     265 |
| sockets, with kills                  |      25 |      74 |     330 |
| memory, MiB                          |     4.3 |     4.9 |     8.1 |

Every check held at each size, with no refusal that had no fault. At 2,048 ranks:

- Killing a rank failed the round on all 2,047 others within 1.1 s, and the next commit came 1.2 s later.
  For a voter's whole host: 2,040 ranks, 2.2 s and 1.9 s. Each step then had the undisturbed run's digest.
- The first error named the missing rank, and the descriptor limit.
- Messages for liveness and commit go by the clock, not by the ranks: 251 in a step of 5 s, 1,103 in one of 55 s.

Sockets are the kernel's count, read twice a second from the first step on. A briefer peak can be missed.
Answers are checked by a fingerprint of all cells, and about 4,800 cells a step against exact sums.

**Again, at 84b620b, one check of 51 failed:** at 2,048 ranks the busiest host received **1.157** times the mean, against 1.15 (direct: 2.339).
The ranks joined in 2.1 s, and the busiest merger took 1.10. To see why, four more steps were run with each host's bytes printed. They gave 1.08 to 1.11, and
the busiest hosts were mostly parents in the tree. Summaries and pulses are up to a tenth of a link's 1.2 MB here, pulses go by the clock, and
the failing run's steps took 2.5 s against 1.5. The plan did not charge a parent's link for them.

**Half of that was a wrong guess.** Next we counted what each host received by kind of frame, on a crowded machine. In kB a step, with
`COSCATTER_BUDGET=16MiB coscatter run -n 2048 --hosts 256 -- coscatter bench storm --writes 2e4 --warmup 0 --steps 4`:

| | data | summaries and plans | pulses, votes, log | probes | echoes | all, over the mean |
|---|--:|--:|--:|--:|--:|--:|
| the mean host, in a step of 2.8 s | 1,005 | 9 | 1 | 103 | 103 | |
| the root | 1,017 | **94** | 4 | 163 | 103 | 1.127 |
| the busiest: a leaf that was slow | 1,021 | 4 | 0.5 | **285** | 79 | 1.146 |
| the busiest, in a step of 13 s | 1,019 | 4 | 2 | **504** | 100 | 1.236 |

Pulses are nothing. But when a rank is 300 ms late, every host that waits for it sends a probe, and another each 300 ms. Two cures:

- **The first probe of a stalled stream waits longer in a large job** (7de51c5): 300 ms up to 48 hosts, and 1.5 s from 240, when detours are
  tried anyway. A broken link is still probed at once. The price is that a frame which a relay dropped is missed that much later,
  and a detour is taken about half a second later (calculated).
  A ration for each sender would not have helped: each of them sees only one late peer.
- **The plan charges parents for summaries** (1665f3d), whose size follows from the summary itself. Counted without a network, in five
  rounds, the busiest link went from 1.093-1.096 to 1.023-1.035; that is now a test. Coarser summaries would have cost the mergers' balance.

With both, `cargo xtask scale --ranks 2048` passed every check at e899b2d: the busiest host received **1.065** times the mean, and the mean link fell
from 1.26 to 1.11 MB. Six more steps, of 1.4 to 5.4 s, had 1.04 to 1.08 in the busier direction. The refusal after a host's death took 3.3 s, against 2.2 in the first run. We put that
down to the crowded machine: `cargo xtask sim --hosts 256` gives 503 ms after a kill and 10.5 s after a power loss, with the longer wait and without it.


## What broke

**Healthy ranks were refused while the rails were dialled.** The first round that needed every rail was open
for 32 s, and then three rounds failed, naming live ranks. Each rank dialled 255 others at once, so most pairs
dialled each other, and the loser tried again every 50 ms. The peers' silence was counted from the start of all
that. Now a rank sends first frames to 16 strangers at a time, and a loser waits as long as it has waited so far
(2e972f6). For 130,560 links, the machine's count of TCP opens fell from 330,000 to 204,000:

    coscatter run -n 1024 --hosts 256 -- coscatter bench storm --writes 2e4 --warmup 0 --steps 1

That count includes the posts of joining, and other work. One run had refusals before the change, and none of
the five fault-free runs at 2,048 ranks after it. A machine that is crowded enough will still have them.

**A slow owner drew links off the rails.** After 1.5 s without an answer, any channel also tried a link of its
own. A hot owner has hundreds of mergers, and links never close. Now the channel asks the relays there and back,
which are both its neighbours, and goes straight only if one is silent, or half the timeout has passed.
With kills a rank still held 330 sockets, not 265: links round dead relays stay open.

**Summaries overloaded the tree's own links.** They had 8 points a rank however little they described, which is
about a tenth of a parent's link here (calculated). Now a point stands for at least 64 x sqrt(hosts) entries, so
that each level adds the same variance (ddb7d36). At Tidewater's size the old cap decides, as before. The busiest
host went from 1.145-1.161 to 1.108 at worst, and 1.124 in another run.

Planning seemed to take 9% of the bytes, and now takes 0.9%. **Most of that is a corrected count**: samples and
plans in shared memory had been counted as a share of the bytes between hosts (ab56aa4).

**Hot owners kept too much.** They were cut to the takers' level, slack included. But what an owner keeps is the
difference of two large estimates. It now gets no slack, and sheds one deviation more (0fd78c9). The busiest
merger over the mean, at worst; the last row is from `report_loads` ([planning.md](planning.md)), the others from three real steps:

| | before | no slack | **and one deviation** | and two |
|---|---|---|---|---|
| 64x4, storm, 4e5 | 1.16 | 1.09 | 1.06 | |
| 32x8, storm, 2e5 | 1.29 | 1.20 | 1.16 | |
| 64x4, storm, `--op max`, 1e5 | 1.21 | 1.13 | 1.11 | |
| 64x8, storm, 2e4 | 1.23 | 1.15 | 1.13 | |
| 16x8, storm, 2e4 | 1.23 | 1.23 | 1.23 | |
| 64x4, zipf, 1e5 | 1.62 | 1.62 | 1.62 | |
| Tidewater, 256 hosts, synthesised | 1.229 | 1.146 | 1.132 | 1.131 |

The busiest link moved by 0.01 at most. Tidewater on 64 hosts, synthesised, got worse: 1.156 to 1.199.

**The planner was blind to copies.** Under zipf the first blocks are full, and their copies are large beside a
link's other traffic. They are now charged to the partners' links (7f63e90). The busiest link over the mean, at worst:

| | zipf, 64x4, 1e5 | zipf, 32x8, 2e5 | graph, 64x4, 1e5 | zipf, 8x4, 4e5 | storm, 64x4, 2e5 |
|---|---|---|---|---|---|
| before, after | 1.24, 1.15 | 1.27, 1.16 | 1.22, 1.18 | 1.84, 1.74 | 1.04, 1.03 |

**Smaller things.** A limit of 256 descriptors passed the check at the start, which can't know the hosts; it is now
checked again with the roster. One slow round drew over 2,000 warnings; now only the highest ranks that wait give one.

**A wrong guess.** We blamed slow steps on probes, and made each rarer when many peers were late. The job's
processor time was 166 s with that and 163 s without (1,024 ranks on 128 hosts), so it was dropped.

## What still falls short

- Under zipf the busiest merger takes 1.3 to 1.5 times the mean on 64 hosts, and 2.0 on 8. It seems to be the
  rank that gets the hottest cells: its own host's writes reach it uncombined, and the summary counts them combined.
  That was so: see [surplus.md](surplus.md).
- With inputs this small, what a parent in the tree or a hot host *sends* can pass 1.15. We saw up to 1.29 in slow steps.

## 16,384 ranks (calculated)

Nothing here was run. The job is Tidewater grown eightfold: 8 ranks a host, 40M writes and a block of 976,563
cells a rank, the default budget, links of 500 Mbit/s. Counts come from the constants at 7f63e90, before [grouping](grouping.md) changed passes and tables, and before [gates](gates.md), which give a pair of hosts seven times the credit shown. Two figures are
taken from smaller runs: 8 bytes an entry, and 4.5 bytes a moved range. A parcel is taken to cost 200 bytes more,
with its header, its credit and their acknowledgements.

| for each rank and round | rule | 2,048 ranks | 16,384 ranks |
|---|---|---|---|
| hosts H, cells | | 256, 2e9 | 2,048, 1.6e10 |
| links | H + 6 | 262 | 2,054 |
| levels of hosts below the root | arity 8 | 3 | 4 |
| messages for planning, at most | 2 x 17 neighbours | 34 | 34 |
| pulses a second, at most | 2 x 17 in 0.75 s | 45 | 45 |
| summary | 16,384 points | 49 kB | about 55 kB |
| plan | a range for each rank | 9 kB | 74 kB |
| sweeps S | block / 49,152 | 20 | 20 |
| passes over the input | 11 bytes a write, in about 118 MiB | 5 | 5 |
| entries sent | the host's distinct cells / 8 | 26.7M | 29.8M |
| credit for each merger | 32 MiB / H | 128 KiB | 16 KiB |
| entries in a lot, and in a parcel at most | | 5,200, 5,846 | 730, 726 |
| parcels | S H, or twice that | 5,100 | 82,000 |
| bytes: entries, parcels' overhead, copy | | 214, 1, 8 MB | 238, 16, 8 MB |
| tables by lot | 25 bytes x S x ranks | 1.0 MB | 8.2 MB |
| routes | 155 bytes x ranks | 0.3 MB | 2.5 MB |
| smallest budget | 8 MiB + 4 KiB x ranks | 16 MiB | 72 MiB |
| memory bound | budget + 12 blocks | 345 MiB | 345 MiB |
| floor | | 28.4 s | 31.5 s |
| time on the link, at 87% of its cap | | 33 s | 39 s |
| summaries up and the plan down | 8 of each, on each level | 0.02 s | 0.07 s |
| a founding's roll call | 60 bytes a card, 8 times on each level | 0.05 s | 0.5 s |

So a step would take about 1.23 times its floor, against 1.16, if the plan were as good. We expect these to give way first:

1. **The summary's cap.** It would have one point for each rank, or 8 for each host. With 8 for each host, the
   synthesised Tidewater had a link skew of 1.137 ([sampling.md](sampling.md)). Eight times the points would cost
   0.2 s a round, and a parent about 25 MB for which the budget has no share.
2. **Tables that grow with the ranks.** The fullest rank grew by 2 KiB for each rank of the job (measured above, with the
   benchmark's own gathering). That would be 32 MiB, beside 11 MB of tables, in a share of 24 MiB.
3. **Walks over all links.** Each turn of the engine visits every link. That was about 7% of the processor's
   time with 256 hosts (`perf`, 1,024 ranks), and grows with H. Cured since: a turn looks only at the links that stir.
4. **Small parcels.** Beyond 6,144 hosts the credit's floor of 4 KiB outgrows its share. Before that, a third stage
   (hosts in groups) or fewer sweeps would pay.

## With the rotation: 1,000 hosts and 16,384 ranks

The simulator runs 1,000 hosts of two ranks in `tests/counts.rs`, and has run [4,096 ranks on 32 hosts](full-hosts.md#4096-ranks-on-32-hosts), but only with small inputs. It cannot hold 16,384 ranks: each knows of every other, and 2,000 take 10 to 13 GB.
The mirror runs one host's data path with the full input, beside any number of pretend hosts. These are its counts for a storm at a374fa8b. The machine was too busy for times.

```sh
HOSTS=2048 LINK=slow STEPS=1 cargo test --release -p coscatter-data --lib report_mirrored_host -- --ignored --nocapture
```

| hosts of 8 ranks | 256 | 1,000 | 2,048 |
|---|--:|--:|--:|
| passes over the input | 5 | 6 | 8 |
| a host's entries, MB | 1,606 | 1,778 | 1,885 |
| its messages of entries; about room | 2,293; 2,550 | 5,991; 11,980 | 30,625; 61,188 |
| the mean message of entries, kB | 700 | 297 | 62 |

Every step finished. **What gives way first is the length of a message.** The bytes grow by a sixth, and the messages twentyfold. On [500 real hosts](rotation-on-real-machines.md#the-release-on-500-hosts),
turns of 175 kB already took twice the trial's packets, and the tunnel's time for them set the step. The mirror's plan is simpler than a real one, so real messages may be shorter still.
The cure would be a third stage, with hosts in groups. The summary's cap and the tables that grow with the ranks, listed above, come next; the mirror does not show them.
