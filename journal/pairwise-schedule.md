# A pairwise schedule, with credit for the bound

[The rotation](rotation.md) has replaced this schedule.

**Decision.** Among over 16 hosts, a rank on a slow link trades in pairs, and may have only a window of turns open that its partners have not reached (`flow/schedule.rs`).
**Credit stays**: it costs no time that we could measure, and it alone bounds memory for any input. What made the trial fast was its schedule, and not its lack of credit.

| option | time | what else | kept as |
|---|---|---|---|
| credit; h sends to h + k, and waits for nobody | the slowest | | the way among few peers, and on fast links |
| no credit, and nobody waits | the same | no bound | |
| a pairwise schedule, and no credit | 3 to 10% less | every pair says that it has nothing; hosts of one size; streamed entries are unbounded | *Keep the exchange with a pairwise schedule and no credit in the history* |
| credit, and a host's gateways keep level with each other | no gain | | |
| credit, and a host that leads what it hears uses less of its window | no gain | | |
| **a pairwise schedule of the turns that have entries, and credit** | as the schedule alone, and less under pauses | about 130 lines | |

## Where a step's time went

`bench/idle.py` parts the mean link's time. This is `bench/model` on a quiet machine before these changes, one job each, in seconds.

| | floors | floor | before the first bytes | sending | gaps | after the last | the release |
|---|--:|--:|--:|--:|--:|--:|--:|
| storm, first step | 1.36 | 17.7 | 2.5 | 18.1 | 2.9 | 0.6 | |
| storm, second | 1.31 | 17.7 | 0.6 | 18.0 | 2.0 | 2.6 | |
| zipf, second | 1.75 | 8.0 | 1.1 | 8.8 | 3.7 | 0.4 | 1.99, on a disturbed machine |
| graph, second | 1.67 | 9.4 | 0.9 | 10.2 | 4.0 | 0.5 | 1.78 |

So zipf and graph had not become slower, as we had feared. **All 32 cores were busy throughout**, at 170 to 250 ns a write, of which the data path is about 50.
The model therefore measures what a packet costs this machine's kernel and our channel, as well as the schedule. The races below use fewer hosts.

On 64 real hosts the losses were the first pass, a dip at each end of a pass, one host with stolen cores, and 7.5% of the bytes dropped at receivers.

## The race

```sh
COSCATTER_BUDGET=64MiB FAULT=pauses bench/throttled 40x2 40 storm --writes 3e6 --cells 4.7e7 --warmup 0 --steps 3
```

Steps over the floor, with the first left out: page faults decide that one. Each cell is one job, and a row's jobs ran side by side, under the old throttle. No round failed, and no cell was wrong.

| on a busy machine | credit | no credit, nobody waits | schedule, no credit |
|---|---|---|---|
| no fault; three or four jobs | 1.14, 1.13, 1.20, 1.22 | 1.16 | 1.10, 1.11, 1.11, 1.14 |
| some host stops for 0.5 s in every 2.5 | 1.26 | 1.25 | 1.21 |
| one host stops for 50 ms in every 100 | 1.19 | 1.20 | 1.13 |
| one link at half speed | 1.72 | 1.79 | 1.67 |
| 0.5% of packets lost | 1.22 | 1.15 | 1.15 |
| three pairs cut: that step, and the next | 1.39, 1.22 | 1.39, 1.21 | 1.40, 1.13 |

**We had expected the schedule to lose under faults, and it lost nowhere.** It counts closed turns in any order, so a stopped host takes one open turn a lap, and does not stop the rest.
Its gain is in the tail: 0.2 to 0.3 s against 0.4 to 0.7. With 4 turns open a host for 8, a step took 1.15, and with 16 it took 1.20.

| on a quiet machine | credit | schedule, no credit | both, with 0.6 of the window | with 0.4 or 0.3 | with all |
|---|---|---|---|---|---|
| no fault | 1.22, 1.13 | 1.12, 1.12 | 1.14, 1.12 | 1.15, 1.17 | 1.19, 1.12 |
| pauses of 0.5 s | 1.24, 1.30 | 1.20, 1.19 | 1.21, 1.13 | 1.11, 1.14 | 1.24, 1.16 |
| 50 ms in 100 | 1.23, 1.18 | 1.16, 1.14 | 1.14, 1.10 | 1.18, 1.15 | 1.24, 1.20 |
| `40x8 120 storm 2e6 8e7` | 1.42, 1.22 | | 1.38, 1.17 | | |
| `120x1 25 storm 4e6 3e7` | 1.24 | 1.20 | 1.20 | 1.20 | |
| `62x1 25 zipf 1e7 3e7` | 1.45 | 1.34 | 1.35 | 1.41 | |

With a draft of the new throttle, on the busy machine, the second and third steps took 1.21 and 1.22 without the schedule, 1.15 and 1.07 with it, and 1.09 twice with 0.36 of that throttle's window.

**What it costs**, under the new throttle, in one job each on the busy machine: `unequal` on 20 hosts took 0.96 floors for 0.93. Steps of a quarter of a second (`24x1 500 storm 2e6 4e7`) took 1.7 for 1.6,
since each turn waits for a partner that lacks a core. With three pairs cut, steps took 1.33 and 1.10, for 1.51 and 1.26.

## A host that is behind is sent one turn

A real host whose cores were taken went on receiving at 90% of its link while it sent nothing. Now it answers no turn while its pass runs, and its partners keep their further turns for it. One job each, busy machine, old throttle:

| steps, with the first | sent a window of credit | **sent one turn** |
|---|---|---|
| no fault | 1.17, 1.13 | 1.17, 1.13 |
| pauses of 0.5 s | 1.21, 1.21 | 1.14, 1.15 |
| one host runs for about 20 ms in 270 | 1.28, 1.16 | 1.27, 1.37 |
| for about 10 in 280 | 1.54, 1.59, 1.39 | 1.41, 1.23, 1.43 |
| 0.5% of packets lost | 1.21, 1.23 | 1.15, 1.16 |
| three pairs cut | 1.47, 1.11 | 1.64, 1.15 |

That is a small gain, and near the noise. It has not run on real hosts.

## The plan must be finer

A turn lasts as long as its longer message. A taker got a phase's ranges in one sweep, up to five times its share of that, and under the schedule all its partners waited for it.
First and second steps of `62x1 25 W 1e7 3e7`, on the busy machine, with that draft:

| | wide-shore | zipf | graph |
|---|---|---|---|
| 8 phases | 1.33, 1.31 | 1.43, 1.27 | 1.37, 1.27 |
| 8 phases, each of which is one lap | 1.26, 1.26 | 1.27, 1.29 | 1.30, 1.18 |
| **a phase for each of the 30 sweeps** | 1.10, 1.08 | 1.34, 1.30 | 1.26, 1.20 |

That trial also made the summary finer, and the code does not. It has a phase for each 1% that moves, in jobs of 17 hosts to 1,024 ranks: wide-shore on 40 hosts took 1.14 and 1.08, where it had taken 1.32 and 1.18.
Larger jobs keep their eight phases, for the plan's size. **A wide shore was not timed in those**, and with one or two ranks a host the schedule may cost it time.

Under a power law, the rank that owns the hot cells read its input by the way for own writes, which has no scan. The plan waited 0.6 s for it. Once its link is known to be slow, such a rank now takes the usual way.

## At full size

**The model's bars are missed.** Our only run of it after these changes was spoilt: the machine's cores were taken for 90 to 1,000 s a job, and two jobs of six ran out of time. It had the draft throttle, and eight phases.
Storm took 1.25 and 1.42 floors, wide-shore 1.41 and 1.32, zipf 1.71 and 1.61, and graph 1.77 and 1.65. In storm's second step 34 equal hosts had been spared, for that noise.

`report_ends_in_the_model` gives what the plan alone allows. With eight phases, the last link could end 1.04, 1.07, 1.10 and 1.14 times as late as the mean one, and now 1.04, 1.04, 1.05 and 1.12.
Graph's is its busiest link's total, which we did not improve.
The mean link needs 0.99, 0.98, 1.06 and 1.05 floors with its headers. So storm's bar leaves 0.9 s for the head and the tail, and zipf's and graph's 1 s, where zipf's cores are full for the first 3 s.

On 256 real hosts the median link was 99% full, and the step was the processor time of the host that had lost most of its cores. 5.3% of the bytes were still dropped, and a host sent 50 packets a MB, where 64 hosts had sent 36.
So short turns may cost more than they gain there.

## A profile of a smaller model

```sh
COSCATTER_SIMD=avx2 COSCATTER_BUDGET=64MiB perf record -k realtime -e cpu-clock -F 500 -- \
    bench/throttled 40x1 25 W --writes 1e7 --cells 2e7 --warmup 0 --steps 2
```

Each column is one stored job on 8 cores of the busy machine, with no wrong cell. A rank has the model's writes and link, and twice its block. **The model of 250 hosts was not profiled.**
All rows but the first are of the second step. The samples include the benchmark's memory meter.

| | storm | wide-shore | zipf | graph |
|---|--:|--:|--:|--:|
| floors: first step; second | 1.31; 1.08 | 1.10; 1.08 | 1.22; 1.16 | 1.26; 1.20 |
| **the links' roofline**: the busiest one's bytes, in floors | 0.98 | 1.03 | 1.03 | 1.11 |
| the floor, s | 16.1 | 14.3 | 7.2 | 7.5 |
| the mean link's head; gaps; tail, s | 0.16; 1.66; 0.22 | 0.10; 1.58; 0.00 | 0.30; 0.95; 0.05 | 0.12; 0.83; 0.45 |
| ns a write: read, sample | 10.2 | 6.2 | 6.7 | 7.7 |
| partition | 3.5 | 2.7 | 4.5 | 2.9 |
| add, round, drain | 8.1 | 10.5 | 4.6 | 8.8 |
| sort, code | 6.0 | 8.3 | 5.2 | 7.5 |
| the rest of the data path | 3.8 | 3.9 | 2.9 | 4.3 |
| copies, CRCs | 2.9 | 2.4 | 1.4 | 1.8 |
| channel, transport, node and polling | 11.1 | 10.2 | 5.6 | 7.4 |
| kernel | 25.8 | 22.9 | 12.7 | 16.6 |
| malloc and others | 6.6 | 6.8 | 4.0 | 5.2 |
| all | 78 | 74 | 48 | 62 |
| **the cores' roofline** | 8.9 | 8.8 | 8.3 | 8.3 |

The last row is calculated: 7.8 ns for [a write's stages](straight-to-pages.md#where-a-writes-time-goes) with three passes, and 0.23 for each byte through TCP. These steps took 7, 5, 4 and 5 passes.

**The kernel and the channel are 38 to 47% of the time, and follow the bytes**, at 8 to 10 ns each. In storm the kernel's largest items are switching tasks, 5.7 ns a write, and releasing locks, 3.1.
So we take that for the cost of wakings, and not of copying. Packets were not counted.

Here the job used 23 to 35% of its cores, and what it lost was mostly gaps on the links. Storm's first step also had an uneven plan: its busiest merger had 1.62 times its share, and the second's 1.04. We did not find out why.

On 32 cores, the full model's bars allow 245 ns a write for storm, 133 for zipf and 156 for graph (calculated from the floors above). These jobs need under half of that, but the full model took 170 to 250 before the schedule.
**So this profile does not show all of the full model's cost.** That has six times the peers, and so shorter messages, and ran on an older processor.

| other designs | tried on |
|---|---|
| [credit, a schedule, both, and their windows](#the-race) | storm on 40 and 120 hosts, and zipf on 62 |
| [three kinds of phases](#the-plan-must-be-finer) | wide-shore, zipf and graph on 62 hosts |
| [three lengths of a lap](gateways-and-laps.md#the-scale-model) | storm in the full model, and one of them on zipf and graph |
| [throttles](sharing-a-link.md), and [more of them](one-window.md) | storm, in the full model and on 64 hosts |
| [fewer wakings](fewer-wakings.md) | storm at 16x8 and on real hosts, but never in the model |

[Doing without our acknowledgements](one-window.md#packets-the-bar-of-50-a-mb-is-missed) was only calculated.

## Why the schedule does not replace credit

- It bounds how far a *turn* runs ahead, not the bytes of one. All of a lap may be for one merger, and a streaming source goes over the same turns again.
- It needs a message from every partner in every turn. A halo among 1,000 hosts would send thousands that say nothing, each after a round trip.
- Our first version deadlocked when a pass ended within a lap. The one that is kept waits only behind an earlier message that could leave, which needs no argument about passes at all.

So `credit.rs` and `pace.rs` stay. `thin.rs` had long ceased to be a fork in the way of a write: it is the merger's list for nearly empty tiles.

## Counts, and what breaks first

`report_counts_at_scale`, with the day's changes to the passes too. The last job has eight times the cells, so each host has the work of the first.

| | 256x8 | 1,024x2 | 2,048x8 | bar |
|---|--:|--:|--:|--:|
| messages a host: before; now | 3,831; 11,454 | 9,185; **7,150** | 61,358; 30,652 | 4,200 at 1,024x2 |
| for each other host | 45 | 7 | 15 | |
| connections of the host with most: before; now | 843; 284 | 1,201; 1,031 | 4,507; 2,074 | 2,100 |
| bytes over the floor | 0.943 | 0.973 | 0.989, from 1.066 | 1.0 |
| busiest link; merger | 1.015; 1.051 | 1.028; 1.053 | 1.016; 1.089 | 1.1 |

With eight times the hosts, a host has 2.7 times the messages, under 8 times the connections, and 1.17 times the bytes. The bytes fell because such an input no longer streams. The merger's figure is one draw, and another had 1.15.
A pair at 1,024x2 has a message for each of six passes, and one for the end of a band. So that bar needs four passes.

**Credit breaks first.** The sockets' share is fixed, so a window shrinks with a rank's peers: 113 kB for 512, and 28 kB for 2,048. From about 256 peers a rank, a turn fills its window, and its credit needs a message of its own, which these counts leave out.
Next comes the slowest host, since the worst of more hosts is worse, and none can lead it by more than a band.

## What failed

- **A turn with another place at each end.** A gateway that read a span before the plan came kept the unplanned order of hosts for it, and that turn never closed. Nothing showed while it only took one open turn.
  Once a late host was sent only one turn, over a quarter of the random jobs jammed.
- **Keeping a host's gateways level.** Two fifths of the ranks had sent all at two thirds of the step, so we blamed the sharing of a link. Gateways that told each other their place did end together, and the step took 1.21.
  It is hosts that drift.
- **A soft schedule.** A host that was ahead of the messages that it heard used only 0.3 or 0.5 of its window, and waited for nobody: 1.20 to 1.26. Half the window for all gave 1.21 and 1.26.
- **The oldest message first, among few hosts.** A slow peer's messages then fill the channel's window. The simulator named the wrong straggler.
- **A band as wide as consecutive sweeps allow**, and not as if all were like the worst. Zipf on 62 hosts had 7 sweeps for 3, and took 1.51 floors either way. Two simulated tests of slow links failed with it.

## Smaller changes

None was timed alone. Together, without the schedule, one job's second step went from 1.28 to 1.14 on the busy machine, where equal jobs differ by 0.08.

| change | why |
|---|---|
| A turn has about 128 kB, also where a sweep has more | A turn on 64 real hosts was 730 kB, and a link's queue holds seven such. Random arrivals at a full link then lose about 7%, as was seen (calculated). |
| The aggregator fills its outbox | It stopped at eight messages. A second's stock covers the end of a pass. |
| Results of moved ranges go through the gateways | Every host dialled each new hot owner in mid-step. A far end that could not hold them for a stopped keeper is passed by. |
