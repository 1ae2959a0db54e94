# Tidewater at full size

**Problem.** One machine can hold 2,048 ranks only with [tiny inputs](scale.md), and its times mean nothing. Whether a step
of 82 billion writes keeps to its floor and its memory bound has to be seen on real machines.
[Another page](real-machines-of-0.1.md) has the commands and figures of the latest run. This page has the choices, the earlier runs, and what is open.
**[The best run](#the-seventh-run-cores-and-then-the-slowest-host) took 1.33 times the floor, and [the latest](#the-eighth-run-slower-machines) 1.76 on slower machines. The aim is 1.25.**

## The first run: 64 hosts, not 256

The rehearsal on 16 hosts of the intended kind took 1.35 to 1.46 times its floor, and decided [two designs](exchange.md).
Then a request for 256 machines could not be met, and we did not ask for as many again.

| choice | keeps | gives up |
|---|---|---|
| fewer hosts of 8 ranks | the host, and its cores for each byte | the number of ranks, and with it the hot owners' share |
| **64 hosts of 32 ranks and 8 cores** | all ranks, writes and cells; four ranks a core | 256 rails a rank, small credits, and a host's weaker combining |

The rehearsal had been the first kind, so we took the second. Links of 500 Mbit/s would have given a floor of 95 s
(calculated), and cores so idle that the ratio would flatter us. We capped them at 1000, for a floor of 48 s. A rank then still
has half of the intended bandwidth. The run held 512 cores for 14 minutes.

### What held

Nothing had to be changed to make it run: this was the first attempt, at `50dcaae`. Storm took 1.20 to 1.25 times its floor and
calm 1.19. Links were even to 1%, the fullest rank used 162 MiB of its 345, and no answer was wrong. After a host's power loss the
job committed again 3.7 s after its restart, and the last commit read back the same.

### What did not

**The busiest rank merged 1.33 to 1.39 times the mean, and the bar is 1.25.** Direct has 2.34, and the rehearsal had 1.11 to 1.14.
The warm-up has the same pattern of writes with whole masses, and had 1.12. Whole masses leave no remainders, so we suspect the
weight that the planner gives to [a hot cell's remainder](planning.md), or the writes of the merger's own host, which are counted
before they are combined and are four times as many here. It was the second: [surplus.md](surplus.md) has the proof, the cure and its tests.

**A tenth of the input takes 1.80 times its floor.** The median host's cores were 23% busy and its link carried 500 to 600 Mbit/s, so neither
was the limit there. A fixed cost explains it. These steps and the full-size ones fit 3 s a step plus the busiest link's bytes at 80% of its cap,
and that predicts calm (74 s, against 73) and the small direct steps (9.8, against 9.5 and 8.8). The 3 s are 0.06 floors of a full step
and 0.65 of a small one. About half is the tail: the first rank voted 1.4 to 1.7 s before the commit, and detours show that some connections
stalled for 1.5 s. One machine does not show it: `bench/throttled 8x32 400 calm --writes 1.4e6 --cells 2.5e7` took 1.20 times its floor. The plan cut the link skew from 1.22 to 1.01, and the time by only 3 to 9%.

**A wrong guess** was that this smaller input would do to compare the policies. It hides the difference, so direct was run at
full size too: 73.8 s against 58.0, with the same bits. With hosts this large the hot owners' link takes only 1.34 times the mean.
Each host sends each hot cell, so that should grow with the number of hosts, as it does [on one machine](scale.md).

**Direct won the warm-up**, 24.0 s against 33.8. But the adaptive one was the first large round on fresh machines, and direct's
was the last job, so the two are not a fair pair.

**Full links cause a few detours without any fault**: 3 to 95 in an adaptive step at full size, and 5,894 under direct. None led to a refusal.

## The second and third runs: 128 hosts

A second request for 256 machines failed too. 128 hosts of 4 cores and 16 ranks at 1000 Mbit/s give a rank the intended cores
*and* bandwidth, which the first run had not. That showed what it had hidden: storm took **1.80 to 1.96** times its floor, at `640004d`.

We read each machine's counters every second, and profiled two of them.

| seconds of a host's four cores in one step | programs | kernel | stolen | of a step of |
|---|--:|--:|--:|--:|
| second run, the fastest host | 10.5 | 12.5 | 0.2 | 52.0 |
| the median | 17.5 | 14.8 | 2.4 | |
| the slowest | 24.4 | 16.8 | 5.8 | |
| third run, the fastest | 10.9 | 11.7 | 0.8 | 39.5 |
| the median | 15.0 | 12.0 | 3.6 | |
| the slowest | 17.8 | 12.3 | 5.3 | |

The slowest host was nearly always busy, and all others waited for its credit. Every link also stood still for 2 to 3 s in each of four
passes over the input, and for up to 7 s on slow hosts. So the cures were for the cores, and for those gaps:

- A write is grouped more cheaply, and the next pass is read while the link still sends the last ([grouping.md](grouping.md)).
- A turn looks only at the links that stir. Asking all 143 had taken about 5% of a rank's time.
- More is kept in flight, for ranks that acknowledge late ([pacing.md](pacing.md)): 3 to 5% on 8 such hosts.

The third run, at `2e8683c`, took **1.48 to 1.62** times the floor. It had other machines, so not all of that gain need be ours.

**A wrong guess** was that small packets caused the kernel's share. Most of it is the machines' tunnel, and goes by bytes.

## The fourth run: 256 hosts

The third request for 256 machines was met. Since the last run, passes had been made smooth and a write cheaper ([pages.md](pages.md)), and we expected 1.5 to hold narrowly.
**That guess was wrong by half.** At `f3bb8fc` storm took 2.20 to 2.30 times its floor, and calm 1.72. Nothing broke: the job joined, stayed even and within its memory, and
survived a power loss. The links no longer dipped, but ran at a steady 200 to 245 Mbit/s of their 500.

| seconds of a host's two cores in step 1, of 62.9 s | programs | kernel | stolen | idle |
|---|--:|--:|--:|--:|
| a fast host | 27 | 37 | 5 | 55 |
| the median | 40 | 44 | 15 | 24 |
| the slowest | 49 | 50 | 25 | 0 |

Each byte cost the median host 1.7 times the kernel's time that it had on 128 hosts. The same host was the slowest in steps 0 to 2. We watched it for 20 s of the calm step, in which it
took in 0.80 GB and sent 0.71 GB, in packets of 8 KB on average:

| | core-seconds, by each process's own count |
|---|--:|
| coscatter: its own code | 11.1 |
| coscatter: in the kernel, a quarter of it for fresh pages | 4.7 |
| the machine's tunnel: two processes and their kernel threads | 18.2 |

So the tunnel alone would take about 43 core-seconds of a storm step on that host (calculated). At the bar a step has 85, of which a fifth would be stolen. That leaves coscatter
about 25, where it takes about 56. Some of the tunnel's cost grows with the peers: its two busiest functions search a list of sockets.

**Not the cause.** Twice the budget gave three passes instead of five, and twice the credit, and took 65.5 s against 64.1. So neither the passes nor a lack of credit set the pace.
There were no resends and no detours.

**Why the stand-ins misled.** Twelve machines with full-size lots took 1.2 to 1.7 times their link's time, and 16 hosts 1.4 times their floor. They had the real job's work for each write,
but a twentieth of its peers. And the slowest of 256 machines is slower than the slowest of 12.

## The fifth run: the bar is met

We first measured what a message costs these machines, and then built [gates](gates.md) and [marks](marks.md). Our estimate from the parts was 1.6 to 1.9 times the floor. At `002d564`
storm took **1.48, 1.47 and 1.48**, and calm 1.36, with the same bits as before.

| seconds of a host's two cores in step 1, of 41.6 s | programs | kernel | stolen | idle |
|---|--:|--:|--:|--:|
| the idlest host | 16 | 17 | 1 | 49 |
| a usual one | 21 | 21 | 3 | 38 |
| the busiest | 34 | 30 | 10 | 9 |

**Not all of that gain is ours.** These were other machines. Programs took half the time that they had in the fourth run, where our own measurements promise a fifth less; fewer packets
and switches may explain some more. The older build was not run beside it, for want of machine time. On machines as slow as the fourth run's we would expect to miss the bar, which is met by 1 to 2%.

**Plain TCP is not the limit.** Among the same 256 hosts, `bench/plain_tcp.c` moved 490 MB a host at about 458 Mbit/s in messages of 240 KB, and at 353 on the slowest host. With 34 KB and a reply, 295 MB took
about 480. A storm step's bytes would need 28 to 30 s. So we were wrong to suspect that the bar was beyond these hosts.

**A slip.** The power loss was aimed by a count of bytes sent, which was misread, and came when the storm job had ended. It struck the first calm job, whose host our script then restarted with the storm job's store.
The ranks stopped, and said that rank 816 had the store of another job. That used two minutes, so the power loss was repeated in a calm step, whose retry was not waited for, and direct got a quarter of the input.

**What that run left unexplained.** A usual host was idle for 45% of a step. Host 0's link ran at 430 to 500 Mbit/s for seconds at a time, and between those fell below 200, twice to nothing.
We suspected the busiest hosts, for which all wait at the end of each sweep, and the [shorter window](gates.md#it-first-made-things-worse).

## The sixth run: the second data path is slower

[The second data path](data-path.md) was to bring storm to 1.25 times the floor, and on 32 machines it took 1.15. **On 256, at `4991166`, it took 2.16, 1.84, 1.95 and 1.89.**
This time the older build ran on the same machines, straight after: 6707c7e took 1.66 and 1.63. Calm took 1.86 and 1.71.

| seconds of a host's two cores in step 1, median of the hosts | programs | kernel | stolen | idle | of a step of |
|---|--:|--:|--:|--:|--:|
| storm at 6707c7e | 34 | 28 | 6 | 24 | 46.2 |
| storm | 29 | 35 | 12 | 27 | 51.9 |
| storm, the least idle host | 34 | 44 | 17 | 9 | |
| calm | 36 | 49 | 20 | 26 | 66.2 |

Each host's counters, read twice a second, show three limits.

1. **While data flows, the cores.** The median host is about 95% busy and sends 330 to 390 Mbit/s; at 6707c7e it was 80% busy and sent 300 to 350. Programs take 15% less than they did,
   but the kernel and stolen time take more than that back. In 15 s of calm on one host, the engines took 8.3 core-seconds, the links' threads 3.8, the tunnel 7.6, and the benchmark's memory meter 1.1.
2. **Everybody waits for the slowest senders.** In the middle of a storm step, and twice in a calm one, the median link falls under 60 Mbit/s for 2 or 3 s, while the same few hosts send flat out.
   They do so at the end too: calm's last 9 s are nearly idle. At 6707c7e the median link shows no such stops. No host's [weight](weights.md) was lowered in any storm step, nor in calm.
3. **One link is full at the end.** For the last 7 to 9 s of storm's steps 2 and 3 the median link is idle, while one host takes in 500 Mbit/s: host 6, then host 89, each with a neighbour at first.
   That moves with the storm, so they are probably the hot owners. Their bytes over the whole step are only 2% above the mean, so they come late: host 89 took in 10 to 20 Mbit/s in the two seconds
   in mid-step for which we looked. A storm step has 2,300 to 3,500 resends and 3,100 to 5,000 detours; calm has about 100, and 6707c7e none.

Without its idle seconds a storm step would take about 42 s (calculated), which beats 6707c7e but is still 1.5 floors. **The wrong guess** was again that 32 machines would tell:
they have an eighth of the peers, and their slowest is not as slow.

**The memory meter** reported 403 to 423 MiB in storm, against a bound of 345. The kernel's counts gave about 240, so we suspected the meter, whose thread had to compete for busy cores. On one machine [it then showed 437 for 160](memory-meter.md), and was replaced.

A slip: the second half of the storm job and the later jobs had that second sampler beside them, and one host was profiled for 21 s of calm's first step.

![Each step of the sixth run](plots/full-size-steps.svg)
![Its links and cores](plots/full-size-load.svg)

## The seventh run: cores, and then the slowest host

With [a level plan](level-in-time.md) and [full links](full-links.md), 64 machines took 1.15 times the floor. On 256 the same code took 1.66. We kept the machines, and made three changes on them.
Storm's steps over the floor, the job's first in brackets. Each job ran once, in this order, and equal builds have differed by 0.1, so the last change is not proven.

| build | steps | the median link, while data flows |
|---|---|--:|
| ca669bd | (2.12) 1.66, 1.52, 1.69, 1.62 | 75% |
| 6707c7e, the first data path | (1.51) 1.58 | |
| credit takes a quarter of the pool (1aceaee) | (1.63) 1.63, 1.46, 1.53, 1.64 | 85% |
| and the window follows the inflow (9f449b6) | (1.65) 1.35, 1.35 | |
| **and a rank feeds its link before it merges ahead** (5bacaa3) | (1.54) 1.29, 1.34, 1.31 | 88% |

![At ca669bd](plots/256-before.svg)

**Four packets in five carried no data.** The median host's cores were 95% busy. On one, coscatter had 37% of them and the machines' tunnel as much. In 3 s it sent 3,400 packets of data, 2,600 of credit,
3,100 of our acknowledgements and 6,500 of TCP's. Credit is shared among all hosts, which left 96 kB for each. So a tile's 53 kB went in two messages and earned a packet of credit, which was itself acknowledged twice.
The pool now cedes up to a quarter of its room, so that each host has a thousandth of the budget as credit, or 256 kB. That costs two more passes. With a quarter of the writes and cells, three steps took:

| credit, and its part for one message | steps | packets of host 0 |
|---|---|--:|
| 96 kB, 48 | (2.43) 1.62, 3.09 | 252,000 |
| 96 kB, 61 | (2.24) 1.74, 1.55 | 245,000 |
| 256 kB, 64 | (2.15) 1.46, 1.70 | 226,000 |

We had calculated half the packets. Those counts include the job's start and its checks, and we did not find out how much that hides.

**That made the median host faster, and the step no shorter.** A slow host received at 85% of its link and sent at 30%, and then needed 10 s alone to catch up. Its window was full all the while.
The window is a fixed amount and 70 ms of the delivery rate, so the rate settles at that amount over (the round trip − 70 ms). The usual round trip is 80 ms, and 20 more for busy cores cut the rate to a third.
A rank now sizes its window by the rate at which it *receives*, if that is higher: its peers have shown what the link carries. This also overturns [a guess of ours](full-links.md#wrong-guesses): a window that is full for late acknowledgements *can* be cured.

**A slow host also merged whatever came, at the cost of its own sending.** On a slow link a merger now runs ahead of its oldest sweep only when its source and aggregator have nothing to do.
Its senders have 254 others to serve meanwhile. At first this held only beyond 64 hosts, since a test of weights failed under it. That was [the weights' fault](weights.md#telling-a-slow-host-from-an-unlucky-one).

![At 5bacaa3](plots/256-after.svg)

**Why neither 64 machines nor the scale model showed these.** At 64 hosts credit is 384 kB. The model has cores to spare, equal hosts, and no tunnel that charges by the packet.

## The eighth run: slower machines

It was to show that resends are gone, and that two changes tuned on one machine hold at this size. The first steps took 2.0 to 2.2 floors. So the seventh run's build ran next, and took 2.42 and 1.68:
these machines were slower, and one of the changes was wrong. [Every step](real-machines-of-0.1.md#on-slower-machines-measured) is listed.

| build | steps after the first | resends in them | verdict |
|---|---|---|---|
| 5bacaa3, the seventh run's | 1.68 | 49 | |
| [weights](weights.md) only for the very last hosts, and [the whole window widened](pacing.md#late-acknowledgements) (7bb1bb0) | 2.20, 2.00 | 2,994, 1,840 | The weights were wrong. |
| weights for every late host again | 1.78, 1.79, 1.78 | 8, 7, 15 | |
| and no widening | 1.72, 1.70 | 0, 0 | It costs the scale model a tenth. |
| **and only the window's fixed part widened** (c166b17) | 1.68, 1.73, 1.79 | 4, 0, 0 | Kept. |

![With weights for three hosts at most](plots/256-few-weights.svg)

**Without its weight a slow host falls into receive livelock.** It takes in 90% of its link, which the kernel and the tunnel do before any program runs, and sends 3 to 10%. Credit lets that go on for
a third of a step. Then all others stop until it has caught up. Nearly all resends were to or from two such hosts. No run on one machine shows it, since there the cores are pooled.

**With weights, the limit is the cores of every host.** The median host needs 70 core-seconds for a step, and the bar allows its two cores 71. The slowest needs 94.

## What is left

- Only less work for each byte can meet the bar on such machines. Where we profiled it, the tunnel took as much as coscatter, and [four packets in five](#the-seventh-run-cores-and-then-the-slowest-host) carried no data.
- A job's first step has no weights, and opens 260,000 connections in its first 5 s. A host that withheld credit while its own sending lags would need no weight to escape the livelock. That was not built.
- Short rounds [gained little](thin-traffic.md#what-is-left), and in the eighth run 1,000 writes took longer than at 4922cfc. The refusal after a power loss came after 2.4 s, where the aim is 2.
- On 64 of the slower machines the newest build took as long as 5bacaa3 on one set, and 7% longer on another. One job each can't tell whether that is real.
- A request for 1,000 hosts was not met. There credit will be 57 kB a host even with the pool's quarter, so packets are the first thing to count.
- Each job ran once, so the spread between runs is unknown.

## Every step of the first five runs

All are of the first data path, and the bars are those of its time.

### The fifth run's set-up

256 virtual machines with 2 cores (AMD EPYC) and 8 GiB each, and every link capped at 500 Mbit/s each way. Their
network is a tunnel with packets of up to 60,000 bytes, which runs on the same cores. Speeds vary between runs, and
processors by up to a factor of 2 between machines. A release build of `002d564`, with the default durability
(`stored`, on each machine's own virtual disk) and budget (256 MiB). Each job ran once. On every machine, with a new store for each job:

```sh
bench() {
    coscatter run -n 8 --nodes 256 --node $I --seeds n00:7000,n01:7000,n02:7000 --key-file job.key \
        --store $STORE --no-labels -- coscatter bench "$@" --writes 4e7 --cells 2e9 --warmup 0 \
        --link-mbit 500 --record steps.jsonl
}
bench storm --steps 3
bench calm --steps 2                            # a host loses power in step 1
COSCATTER_POLICY=direct bench storm --steps 1   # but with --writes 1e7 --cells 5e8
```

### Every step (measured)

[running.md](../crates/coscatter-cli/src/help/bench.txt) explains the columns. The floor is calculated from the step's own writes.
Figures beyond a bar are bold; the bars are for the adaptive policy. The links lead to the raw records, in which only a host's name was changed.

| job and step | seconds | floor, s | over the floor | busiest link, MB | link skew | merger skew | planning, % of bytes | peak of bound, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| *the bar* | | | *1.5* | | *1.15* | *1.25* | *1* | *the bound* |
| [storm](results/256x8-storm.jsonl): 0, the job's first | 41.8 | 28.3 | 1.48 | 1,692 | 1.02 | 1.07 | 0.0034 | 180 of 345 |
| storm: 1 | 41.6 | 28.3 | 1.47 | 1,703 | 1.02 | 1.04 | 0.0033 | 187 of 345 |
| storm: 2 | 41.8 | 28.3 | 1.48 | 1,695 | 1.02 | 1.15 | 0.0034 | 190 of 345 |
| [calm](results/256x8-calm.jsonl): 0 | 52.6 | 38.7 | 1.36 | 2,259 | 1.00 | 1.00 | 0.0022 | 192 of 345 |
| [a quarter of a storm, direct](results/256x8-quarter-direct.jsonl): 0 | 23.1 | 7.1 | **3.27** | 1,201 | **2.87** | **3.89** | 0.0000 | 159 of 278 |

- **Answers.** In each step about 260,000 cells were held against exact sums, and a fingerprint covered all cells, within
  rounding. None was wrong. Each full-size step had the same digest of the whole array as in the earlier run on 256 hosts, which took other routes.
- **Refusals.** No round was refused without a fault.
- **What the plan buys.** Direct took 3.27 times its floor, and its busiest link carried 2.9 times the mean. It had a quarter of the input, and the adaptive policy was not run on that.
  [Earlier](#earlier-runs-measured), both ran at full size.
- **The network alone.** [Plain TCP](../bench/plain_tcp.c) reached about 460 to 480 Mbit/s among these hosts, at which a storm step's bytes need 28 to 30 s (calculated).
- **The cores** of a usual host were 55% busy, and of the busiest 90%. [Its story](#the-fifth-run-the-bar-is-met) has more, and tells of a first calm job that a mistimed fault spoilt.

### A power loss at full traffic (measured)

Host 102, which had a voter, lost its power 6 s into the second calm step. Its unsynced writes were dropped. The same command was started on it 6 s later.
The times count from the order to cut the power, which takes about a second, and from the order to restart.

| | seconds |
|---|--:|
| from the power loss until all 2,040 survivors had the refusal, which named a rank of that host | at most 1.6 |
| from the first survivor's refusal to the last one's | 0.17 |
| from the restart to the next commit, the small round in which the benchmark regroups | at most 2.6 |
| from the first refusal to that commit, the outage included | 7.2 |

Step 0, the last that had committed, read back with the same digest on all 2,048 ranks together, and no block was lost.
The job was then stopped, to save machine time. The whole step was retried in the rehearsal, and at full size in the earlier run, where it had the digest of an undisturbed one.
The machine came back at once and reset its connections; one that stays silent is noticed only after the timeout of 10 s, as in [the chaos runs](chaos.md#on-real-machines).

### The rehearsal (measured)

Just before, 1661da8 ran on 32 such machines with `--writes 5e6 --cells 2.5e8`, which gives parcels of the full size. Storm took 1.15 to 1.19 times its floor, and 1.22 when retried after a power loss.
Its records were not kept. [An older rehearsal](results/16x8-storm.jsonl) had 16 machines.

### Earlier runs (measured)

The same set-up on other machines, at `f3bb8fc`, before [gates](gates.md) and [marks](marks.md). The cores were the limit, and the links were under half full.
A host lost power in step 3: all had the refusal within 2.0 s, and the next commit came 3.2 s after its restart.

| job and step | seconds | floor, s | over the floor | busiest link, MB | link skew | merger skew | planning, % of bytes | peak of bound, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| [storm](results/256x8-storm-first.jsonl): 0, the job's first | 64.1 | 28.3 | **2.27** | 1,696 | 1.02 | 1.07 | 0.0034 | 175 of 345 |
| storm: 1 | 62.9 | 28.3 | **2.22** | 1,707 | 1.02 | 1.04 | 0.0033 | 181 of 345 |
| storm: 2 | 65.0 | 28.3 | **2.30** | 1,700 | 1.02 | 1.15 | 0.0034 | 178 of 345 |
| storm: 3, retried | 62.3 | 28.3 | **2.20** | 1,703 | 1.02 | 1.05 | 0.0033 | 178 of 345 |
| [calm](results/256x8-calm-first.jsonl): 0 | 66.6 | 38.7 | **1.72** | 2,268 | 1.00 | 1.00 | 0.0022 | 182 of 345 |
| [storm, twice the budget](results/256x8-storm-512MiB.jsonl): 0 | 65.5 | 28.3 | **2.32** | 1,694 | 1.02 | 1.07 | 0.0034 | 335 of 601 |
| [storm, direct](results/256x8-storm-direct.jsonl): 0 | 86.2 | 28.3 | **3.05** | 4,563 | **2.74** | **3.89** | 0.0000 | 188 of 345 |

![Links and cores during that storm job](plots/full-size-first-load.svg)

That is its storm job, from each machine's own [counters](results/256x8-storm-first-load.csv). Between steps the cores make the next input.
The fourth burst is the step that the power loss ended.

128 hosts of 4 cores and 16 ranks at 1000 Mbit/s give a rank the same cores, memory and bandwidth, but half as many links. At `2e8683c`, on other machines,
with [their counters](results/128x16-storm-load.csv):

| job and step | seconds | floor, s | over the floor | busiest link, MB | link skew | merger skew | planning, % of bytes | peak of bound, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| *the bar* | | | *1.5* | | *1.15* | *1.25* | *1* | *the bound* |
| [storm](results/128x16-storm.jsonl): 0, the job's first | 43.2 | 26.6 | **1.62** | 3,155 | 1.02 | 1.07 | 0.0018 | 187 of 345 |
| storm: 1 | 40.0 | 26.6 | **1.503** | 3,124 | 1.01 | 1.10 | 0.0018 | 193 of 345 |
| storm: 2 | 39.5 | 26.6 | 1.48 | 3,126 | 1.01 | 1.07 | 0.0018 | 194 of 345 |
| storm: 3, retried | 40.8 | 26.6 | **1.53** | 3,142 | 1.01 | 1.07 | 0.0018 | 194 of 345 |
| [calm](results/128x16-calm.jsonl): 0 | 48.2 | 35.8 | 1.35 | 4,148 | 1.00 | 1.00 | 0.0013 | 197 of 345 |
| [storm, direct](results/128x16-storm-direct.jsonl): 0 | 50.9 | 26.6 | **1.92** | 5,246 | **1.69** | **2.53** | 0.0000 | 191 of 345 |

The same set-up on other machines, at `640004d`, before the passes overlapped the link: [a warm-up and three storm steps](results/128x16-storm-first.jsonl).
They took 34.4, 49.7, 52.0 and 47.8 s, which is 1.29, **1.87, 1.96 and 1.80** times the floor. A warm-up's masses are whole numbers. They
compress, so its time says little, but its fingerprint checks every cell exactly.

The first run, at `50dcaae`, had 64 hosts of 8 cores and 32 ranks at 1000 Mbit/s. Each rank had only half of the intended bandwidth,
which flatters the ratio. A host lost power in step 4. *A tenth* is `--writes 4e6 --cells 2e8`.

| job and step | seconds | floor, s | over the floor | busiest link, MB | link skew | merger skew | planning, % of bytes | peak of bound, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| [storm](results/64x32-storm.jsonl): warm-up | 33.8 | 47.6 | 0.71 | 1,760 | 1.09 | 1.12 | 0.0029 | 140 of 345 |
| storm: 1 | 58.0 | 47.6 | 1.22 | 5,544 | 1.01 | **1.35** | 0.0009 | 160 of 345 |
| storm: 2 | 56.9 | 47.6 | 1.20 | 5,531 | 1.00 | **1.33** | 0.0009 | 160 of 345 |
| storm: 3 | 59.7 | 47.6 | 1.25 | 5,523 | 1.00 | **1.39** | 0.0009 | 162 of 345 |
| storm: 4, retried | 58.9 | 47.6 | 1.24 | 5,557 | 1.01 | **1.36** | 0.0009 | 162 of 345 |
| [calm](results/64x32-calm.jsonl): 0 | 73.2 | 61.6 | 1.19 | 7,122 | 1.00 | 1.00 | 0.0006 | 156 of 345 |
| [storm, direct](results/64x32-storm-direct.jsonl): warm-up | 24.0 | 47.6 | 0.51 | 1,916 | **1.27** | **1.57** | 0.0000 | 142 of 345 |
| storm, direct: 1 | 73.8 | 47.6 | **1.55** | 7,702 | **1.34** | **2.34** | 0.0000 | 170 of 345 |
| [a tenth](results/64x32-tenth-adaptive.jsonl): 0 | 8.6 | 4.8 | **1.80** | 556 | 1.01 | **1.31** | 0.0069 | 86 of 265 |
| a tenth: 1 | 8.6 | 4.8 | **1.80** | 554 | 1.00 | **1.31** | 0.0067 | 87 of 265 |
| [a tenth, direct](results/64x32-tenth-direct.jsonl): 0 | 9.5 | 4.8 | **1.99** | 674 | **1.22** | **2.02** | 0.0000 | 93 of 265 |
| a tenth, direct: 1 | 8.8 | 4.8 | **1.85** | 673 | **1.22** | **2.02** | 0.0000 | 93 of 265 |

The mergers' skew [has been cured](surplus.md). The small input's time has not been run again.
