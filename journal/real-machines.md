# The rebuilt data path on real machines

Each question is written before its machines are borrowed.

**A step lasts as long as its slowest host's processor needs.** Under half of that is our own code. The rest is the kernel, the tunnel and time lost to the hypervisor.
So cheaper writes and better weights shortened it, and no change to how threads are scheduled did. These are the last runs, of 16dd4aef, whose library is that of 0.2.

| run | bar | 0.2 | 0.1, on the same machines |
|---|--:|--:|--:|
| 64 hosts: median step over the floor | 1.08 | **1.10** | 1.50, of first and second steps |
| the median first step | 1.15 | **1.23** | 1.62 |
| one rank each, times as fast as MPI | 4 | **2.7** | |
| 256 hosts, storm: median; worst | 1.1; 1.25 | **1.23; 1.57** | 1.81; 1.98, of two steps |
| calm, one first step | 1.1 | **1.38** | |
| 4e5 writes; 1,000 writes | 2; 0.1 s | **4.5; 0.25 s** | |
| the retry after a destroyed machine | 25 s | **27 to 29 s** | |
| 500 hosts, in place of 1,000: median; worst | 1.2; 1.35 | **2.05; 2.83** | ended no step |
| their join, from the last start | 20 s | 19 s | 17 s |

## First question: what limits a step on two cores?

On one machine the cores are pooled, and no packet costs a host anything. So it can't tell whether a full-size step on a host of two cores now waits for its cores,
its link, or the other hosts, nor whether one connection for each pair of hosts fills a link that has 80 ms of queue. 64 machines are the fewest on which ranks share their connections.
We run 0.1 and the new build in turn, and profile two hosts.

**Answer: the links are full in mid-step. What is lost is the head, the changes of pass, and one late host.** 64 machines, 8 ranks each, 500 Mbit/s, `storm --writes 4e7 --cells 5e8`, at 05a7d7c5. Each job ran once.
The floor is 23.8 s, and the bytes need 22.1.

| | steps over the floor | until the first byte, s | the median host's core-seconds | packets a MB |
|---|---|---|--:|--:|
| 05a7d7c5, on fresh machines | 1.30, 1.13, 1.20 | 2.9, 1.1, 1.1 | 31 | 36 |
| 0.1, after it | 1.32, 1.38 | 1.3, 0.7 | 44 | 63 |

- The head had grown. Four passes have wider windows than six, and the first ran to its end before the survey went up.
- At each change of pass the median link fell from 98% to 88% for two seconds.
- In each step another host lost 16 to 25 core-seconds to its hypervisor. It went on receiving in full, sent less, and ended up to 2.7 s after the others. Weights from the last step can't foresee that.
- A host sent 1,490 MB and received 1,383. So 7.5% was dropped on the way and sent again.
- Of 26 busy core-seconds on a usual host, 12 were ours, 3.5 the kernel's on our behalf, and 6.5 the tunnel's. We had guessed that cores would still be the limit.
- Storm with 4e5 writes took 3.05, 1.84, 2.64, 1.90 and 1.71 floors (0.1: 2.27, 2.71, 2.23). With 1,000 writes the median was 177 ms (0.1: 133), with the cores a third busy.
- With one rank a host and 1e7 writes: 1.67 s stored, 1.43 bare, and 4.67 for the best MPI.

## Second question: does the schedule hold among 256 hosts?

Since then the plan is made from a scan of the indices, hosts trade in pairs, and the throttle has been rewritten. The scale model can't judge these: its 250 hosts keep all 32 cores busy.
Among 256 real hosts a turn is a quarter as long as among 64, and some host is always short of cores, which could hold up all its partners.
We run the schedule with each throttle and 0.1 in turn, then short rounds, and then destroy a machine while a spare waits.

**Answer: the median host keeps to 1.1 floors, and the step waits for the host that has lost most of its cores.** `storm --writes 4e7 --cells 2e9`, with a floor of 28.3 s.
The jobs are in the order in which they ran. Both new builds had the scan and the schedule, and were merged by hand from work in progress. Equal steps had equal digests, and no cell was wrong.

| job | steps over the floor | resends | the median host's core-seconds | the most that a host lost to its hypervisor |
|---|---|---|---|---|
| new throttle | 1.66, 2.16, 1.73 | 152, 129, 0 | 55, 55, 50 | 29, 78, 49 |
| old throttle | 1.48, 1.34 | 0, 0 | 47, 44 | 28, 23 |
| 0.1 | 1.78, 1.58 | 0, 0 | 69, 61 | 22, 23 |
| new throttle | 1.94, 1.30 | 2, 0 | 54, 46 | 53, 23 |
| old throttle | 1.50, 1.45 | 0, 0 | 49, 47 | 32, 30 |
| new throttle, a machine destroyed in its second step | 1.71, 1.34 | 15, 103 | | |

- The new throttle fills the median link, where the old one leaves 9%. But 3 to 6% of its bytes are dropped, and a starved host falls further behind. Its steps also met worse losses of cores, so these runs don't separate the two causes.
- A starved host went on receiving 90% of its link while its pass crawled, and sent under 20% for 3 to 6 s. Its cores were busy to the end, so a better order of work gains little. It has to merge less.
  Where the same host stayed slow, its weight brought it in at about 1.15.
- Of a usual host's 45 core-seconds, 21 were ours, 7 the kernel's on our behalf, and 12 the tunnel's. Turns of 128 kB raised the packets from 36 to 43-52 a MB.
- In a first step all links run at under half for 4.5 s, with all cores busy. We suspect page faults, and did not prove it.
- Storm with 4e5 writes took 4.47, 4.98, 3.81, 4.18 and 4.47 floors with the new throttle, and 6.62, 3.49, 4.62, 4.22 and 4.42 with the old. That is no better than 0.1's 4.5 on other machines.
- With 1,000 writes the median was 0.25 s (0.19 to 0.36). With counts sent beside the entries it was 0.33 (0.25 to 0.46), though that saves three hops. Those two builds differed in more than that.
- **The spare worked.** All 2,040 survivors had the refusal 10 to 13 s after the machine was destroyed, and the spare's ranks were members 1.4 s later. The next commit came after 20 to 22 s, and the retry began after 30 to 33, where the aim is 25.
  Before that commit the new ranks allocate 4 GB and fetch their blocks, and after it the benchmark takes 10 s to read back and to make its input. The retry had the undisturbed digest.
- A first try of that test was spoilt by our script: the spare started too soon, and ended with the job before.

Before this, 1,000 hosts of two ranks ran as processes on one machine of 32 cores. Their first step began after 22 s, and tiny rounds were right. With 1e6 writes a rank, two million sockets and the ranks' buffers outgrew its 128 GiB.

## Third question: which rules spare a starved host?

On one machine the kernel's work for a host's packets runs on any core, so receiving costs a starved host nothing. We take 45% of the cores of two among 64 real hosts,
and race the old throttle, the new one with more room for such a host, and that with only one open turn for a host that is behind. Then the winner and 0.1 run undisturbed, in turn.

**Answer: a shorter queue helps most, and it ends the drops.** Half-size ranks (`--writes 2e7 --cells 2.5e8`), two jobs each, in this order and then shuffled. The second four were all slower, so only the ranking counts, and two jobs don't prove it.

| build | first steps | second steps | MB sent; received |
|---|---|---|---|
| new throttle, one turn for a host that is behind | 1.50, 1.69 | 1.11, 1.25 | 728; 707 |
| the same without that rule | 1.34, 1.97 | 1.24, 1.40 | 728; 707 |
| **the first, with a queue of 36 ms for 60** | 1.30, 1.48 | 1.13, 1.23 | 704; 706 |
| old throttle | 1.86, 1.90 | 1.17, 1.46 | 706; 706 |

Undisturbed and at full size, in turn, with 0.1 first:

| build | job 1 | job 2 | job 3 | until the first byte, s |
|---|---|---|---|---|
| d3cb3d83 | 1.40, 1.07, 1.03 | 1.29, 1.10, 1.07 | 1.29, 1.17, 1.06 | 1.1, then 0.5 |
| 0.1 | 1.63, 1.28, 1.21 | 1.47, 1.40, 1.33 | 1.53, 1.28, 1.21 | 1.3, then 0.7 |

With one rank a host and 1e7 writes, three jobs took 1.44, 1.27 and 1.39 s stored, and 1.28, 1.10 and 1.01 bare. The best MPI took 4.65, 5.69 and 5.79.

## Fourth question: does that hold among 256, and are longer turns cheaper?

Among 64 hosts the cores have time to spare, and among 256 they don't. So only 256 can judge the shorter queue, and say what turns of 256 kB save in packets and cores. Calm has not run at that size either.

**Answer: no. Cores still decide, and the median link is only nine tenths full.** d3cb3d83 on another 256 machines, in this order. 0.1 was a sixth slower here than on the first set.

| job | steps over the floor | the median host's core-seconds | the busiest's | packets a MB |
|---|---|---|---|--:|
| storm | 1.49, 1.37, 1.32 | 57, 51, 49 | 82, 70, 70 | 43 |
| storm, 0.1 | 2.04, 1.90 | 79, 70 | 110, 101 | 71 to 88 |
| storm | 1.56, 1.33, 1.50 | 55, 50, 51 | 84, 71, 82 | 43 |
| calm | 1.70, 1.61 | 69, 71 | 127, 119 | 43 to 48 |
| storm, turns of 256 kB | 1.59, 1.31 | 53, 47 | 84, 70 | 34 to 37 |

- The shorter queue ended the drops, and gave back the tenth of the link that the new throttle had gained. On 64 hosts that had not shown.
- Longer turns save a fifth of the packets and about 5% of the cores, but no time in this one job. They were not adopted.
- In calm, one host lost about 40% of its cores in both steps.
- All ranks had joined and allocated their input 10 s after the start.

## Fifth question: what breaks beyond 256 hosts, on one core each?

Beyond 256 machines the tunnels are made on demand, and a pair's first packet after half a minute can wait for seconds. One machine has nothing like it.
So before 1,000 machines, 264 of one core and two ranks show whether the join, the dialling and the throttle stand that.

**Answer: nothing breaks, but the schedule holds links back.** 250 Mbit/s, `storm --writes 4e7 --cells 5.16e8`, with a floor of 14.2 s. One job each, in this order:

| open turns, as a part of the window | steps over the floor | the median link in mid-step | MB sent; received, in the second step |
|---|---|--:|---|
| 0.6 | 1.70, 1.53, 1.41 | 85% | 428; 427 |
| **0.9**, here with a queue of 7.5 ms more | 1.84, 1.45, 1.30 | 92% | 437; 425 |
| 1.5 | 1.88, 1.33, 1.27 | 95% | 446; 427 |
| **0.9, with turns of 256 kB**, here with receive buffers of 1 MB | 1.65, 1.32, 1.43 | 90% | 436; 425 |

We took 0.9 and 256 kB. Single jobs don't prove that choice, two first steps were worse, and on one machine with slow links 0.6 had been better than 1.
One host was last in nine of the twelve steps. It lost 22% of its core, and the rest went to us (6.0 s), the kernel on our behalf (2.6) and the tunnel (5.0).

## Sixth question: what does the kernel do with half of a host's cores?

On 256 hosts, the kernel and the tunnel took as much as our own code. What a wake-up, a packet and a fresh page cost there can't be seen on one machine, where ranks seldom share a core with their packets.
On 64 machines we try longer time slices, no preemption at a wake-up, fewer wake-ups, longer turns and larger receive buffers, and profile a first step. We also ask how much of a short round there is the disk.

**Answer: it handles packets, and how we sleep makes no difference.** Half-size ranks, one job each. We forgot to cap the links in these jobs, so only their processor time counts.

| the mean host's seconds in a second step | user | kernel |
|---|--:|--:|
| as it was, twice | 8.0, 8.0 | 6.3, 6.5 |
| `SCHED_BATCH` | 8.0 | 6.3 |
| that, with slices of 8 ms | 7.8 | 6.6 |
| deaf for 2 ms before each sleep | 8.3 | 6.5 |
| turns of 256 kB | 7.8 | 6.3 |
| receive buffers of 1 MB | 7.7 | 6.1 |
| all but the last | 8.0 | 6.6 |

With capped links, later steps took 1.14 to 1.20 floors as it was, 1.14 and 1.15 with a deeper queue, 1.15 and 1.12 with 0.9 of the window open, 1.14 and 1.19 with longer turns, and 1.19 and 1.20 with only the larger buffers, which those three had too.

- **A first step pays for fresh pages**: 5.5 more core-seconds in the kernel, of which 3.3 clear the pools' huge pages. Touching them at the join would move that time out of the step and save none, and would make a small job hold its whole budget. We left it.
- **The disk is a small part of a short round.** 1,000 writes took about 0.12 s stored and 0.10 bare, and 4e5 took 0.6 s either way.
- **Acknowledgements stay.** A trace on one machine shows about one of ours and one and a half of TCP's for each frame. Letting ours ride on the next turn would keep half a cycle unacknowledged: 15 MB a rank on 1,000 hosts, where the budget's share is 8.
  On 256 it would fit, but the window holds only four frames and needs an answer for every other one. That calculates to 5% of the cores, and we did not build it.
- The benchmark's own memory meter takes up to 1.9 s a host and step on 256. It is in all these figures, and 0.1 has it too.

## Seventh question: which of the cheaper ways hold on two cores?

One machine finds three designs of the partition loop about equal, and their order may depend on the processor's caches. It finds a sixth of the engine's time saved by pauses in which a rank ignores its events, but no step shorter.
It can't show what polling gains in a tiny round. On 64 machines we race those, and longer frames.

**Answer: only the partition loop.** [Writing straight to the pages](straight-to-pages.md) won. Pauses saved 2 to 3% of the cores and no time: 1.27 and 1.22 floors, for 1.19 and 1.27.
Tiny rounds took 218 and 180 ms with polling, and 219 and 172 without. Frames as long as the window saved no packets (39 a MB, for 40).
A few hosts lost ever more of their cores meanwhile, and our limit of 90 s cut off the third step of the last two jobs. Their others took 1.84 and 1.34 with long turns and frames, and 1.70 and 1.75 with pauses and a deeper queue too.

## Eighth question: what do 1,000 hosts do to dialling, credit and the commit?

As processes on one machine they joined, and their tiny rounds were right, but a large round outgrew its memory. 264 real ones showed no fault. Among 1,000, a rank has four times the peers,
a message is half as long and fills its credit, and the tree has a third level. We run full-size ranks on 1,000 machines of one core, then 0.1 if the budget allows.

1,000 machines were refused: no more than 500 could be had. So we put the same question to 500.

**Answer: they join and commit rightly, but the plan granted no weights.** `storm --writes 4e7 --cells 1e9` at 250 Mbit/s, with a floor of 14.7 s. The join ended 15 s after the last start. Both versions had the same digests.

| | steps over the floor | the median host's core-seconds | the busiest's | packets a MB | resends |
|---|---|---|---|---|---|
| new | 2.63, 2.10, 2.39 | 22, 19, 18 | 36, 30, 35 | 80 to 103 | 2,229, 23, 16 |
| 0.1 | 3.36, 2.71 | 32, 27 | 50, 40 | 135 to 154 | 550, 5 |

Even the median host needs 1.25 floors of processor time here, of which 0.4 is in user space. So the bar of 1.2 needs fewer packets more than cheaper writes.

Weights may add only 2% to the busiest link. With dozens of late hosts they added more, so the plan halved what each host sheds, twice, and then dropped them all. On 264 hosts it had mostly granted a quarter.
Now every host is given back the same amount, so the latest keep most of their relief, and there are five tries. In the planner's test the latest of 256 hosts gets a weight of 0.44, for 0.77.
Letting links grow further while they stand idle should gain more, but would weaken the bound on their loads.

## Ninth question: what do the cheaper write and the new weights give at full size?

Only among hundreds of real hosts are dozens late at once. We ask once more for 1,000 machines. Then the release runs in turn with 0.1 on 256 and on 64, with calm, short rounds and a destroyed machine.

**Answer: later steps on 256 take 1.22 floors, where they took 1.35 on other machines.** 0.1 was also about 8% quicker on these. 1,000 machines were refused again. In this order:

| 256 hosts | steps over the floor | the median host's core-seconds | the busiest's | the mean host's user time | packets a MB |
|---|---|---|---|--:|--:|
| storm | 1.38, 1.22, 1.18 | 44, 39, 39 | 72, 63, 62 | 17 | 35 |
| storm, 0.1 | 1.98, 1.65 | 73, 63 | 107, 88 | 30 | 73 to 89 |
| storm | 1.57, 1.22, 1.23 | 44, 38, 37 | 80, 64, 65 | 17 | 35 |
| calm | 1.38 | 52 | 101 | 20 | 35 |
| storm, with a machine destroyed | 1.52, 1.49 | | | | |

- The median host now has cores to spare, and its link stays at 92% in a storm and 96% in calm. We think that uneven turns cause this, and did not prove it. The busiest host lost about 40% of its cores.
- Storm with 4e5 writes took 4.65, 4.62, 4.33, 4.53 and 4.33 floors. With 1,000 the median was 0.25 s (0.18 to 0.41). Neither has improved.
- **The machine was destroyed between two steps**, and not at full traffic as we meant. The refusal came after 10 to 12 s, the next commit after 23 to 24, and the retry began after 27 to 29. It had the undisturbed digest.

| 64 hosts, in turn | job 1 | job 2 | job 3 |
|---|---|---|---|
| new | 1.23, 1.17, 1.05 | 1.21, 1.08, 1.10 | 1.35, 1.07, 1.10 |
| 0.1 | 1.69, 1.37 | 1.58, 1.42 | 1.62, 1.35 |
| one rank a host, stored, s | 1.52 | 1.53 | 1.56 |
| the best MPI, s | 4.01 | 4.19 | 5.09 |

**That race is worse than before**: 2.6, 2.7 and 3.3 times, for 3.2, 4.5 and 4.2. MPI took a quarter less on these machines, and we took a tenth more. We don't know whether the longer turns or the machines caused our part.

## Tenth question: are weights granted among 500 hosts now?

That is the largest size that can be had, and the only one at which none were. We run the release there.

**Answer: yes, to 42 and 18 hosts.** Steps took 2.83, 2.05 and 2.00 floors, on slower machines: the median host needed 27, 22 and 22 core-seconds. The busiest needed 1.3 times as much in later steps, where it had needed 1.6 to 1.9.
No round was refused, and the digests were those of the first 500. On the same machines 0.1 called living ranks unreachable, and ended no step within our limit of 170 s.

## What to try next

1. Shed a late host's merging within the step, by a plan for each window of sweeps. First steps need it most.
2. Even out a storm's turns, for the idle 8% of the median link.
3. From 500 hosts on, fewer and longer messages, by a second hop or a larger budget. The packets of each pair limit a larger job before [credit does](pairwise-schedule.md#counts-and-what-breaks-first).

The records of d3cb3d83: [64 hosts](results/64x8-d3cb3d83-storm.jsonl), and [storm](results/256x8-d3cb3d83-storm.jsonl) and [calm](results/256x8-d3cb3d83-calm.jsonl) on 256.
Those of 16dd4aef: [64 hosts](results/64x8-16dd4aef-storm.jsonl), [storm](results/256x8-16dd4aef-storm.jsonl) and [calm](results/256x8-16dd4aef-calm.jsonl) on 256, and [500](results/500x2-16dd4aef-storm.jsonl).

The data path and the channel were to end with fewer lines than 0.1 had, and have more. Credit, acknowledgements and the survey all stayed, and the schedule, own writes and accumulations came beside them.
