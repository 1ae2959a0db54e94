# Where the time goes, at 05218b91

**Hosts spend half to two thirds of a step waiting for partners, and the step is as long as the processor time of one starved host.**
On the same machines, a trial did the job with 57% and 43% of the processor time, and ended a fifth to a half sooner.

The questions were written before the runs. One machine pools its cores and charges nobody for a packet, so it can't say where a full-size step's time goes, whether 500 hosts are slowed by
our protocol or by their network, or what a host costs that is lost at full traffic. 1,000 machines were asked for, and refused.

These are virtual AMD EPYC machines, whose network is a tunnel that runs on their own cores. They lost far more time to their hypervisor than those of [real-machines](real-machines.md), where the library took 1.2 floors on 256.
So compare only within a column. Each program ran one job, in the order of the rows, and no answer was wrong. Each host's counters were read four times a second, beside the statistics of its ranks.

## The table

A stored storm of 4e7 writes a rank. The *limit* is the floor of `bench/README.md`: 8 bytes for each distinct cell that the busiest host must send, at its link's rate.

| seconds | 256 hosts, first step | second | 500 hosts, first step | second |
|---|--:|--:|--:|--:|
| each host; cells | 8 ranks, 2 cores, 500 Mbit/s | 2e9 | 2 ranks, 1 core, 250 Mbit/s | 1e9 |
| **the step** | **69.6** | **56.8** | **51.1** | **36.5** |
| the limit; the step over it | 28.3; 2.46 | 28.3; 2.01 | 14.7; 3.47 | 14.7; 2.48 |
| *when half, 90% and all of the hosts had* | | | | |
| their samples | 0.4, 0.6, 1.7 | 0.3, 0.4, 0.8 | 0.1, 0.2, 0.4 | 0.1, 0.1, 0.4 |
| the plan | 1.9, 1.9, 2.5 | 1.0, 1.1, 1.4 | 0.6, 0.7, 0.8 | 0.5, 0.5, 0.6 |
| sent their first entries | 2.1, 2.3, 5.2 | 1.1, 1.3, 3.4 | 0.7, 0.9, 2.6 | 0.5, 0.5, 2.4 |
| sent their last | 60.9, 68.3, 69.0 | 52.1, 55.0, 56.3 | 46.6, 49.5, 50.7 | 33.1, 33.8, 36.4 |
| merged all | 67.0, 69.0, 69.3 | 55.9, 56.3, 56.6 | 50.0, 50.7, 50.9 | 36.0, 36.4, 36.4 |
| stored | 67.0, 69.0, 69.4 | 55.9, 56.3, 56.7 | 50.0, 50.7, 50.9 | 36.0, 36.4, 36.4 |
| the commit | 69.4, 69.4, 69.5 | 56.5, 56.5, 56.8 | 50.9, 50.9, 51.0 | 36.4, 36.5, 36.5 |
| *up to the 90%, hosts were* | | | | |
| sending at 90% of the link or more | 9% | 10% | 2% | 4% |
| else computing, with their cores full | 20% | 20% | 38% | 41% |
| else on disk | 0 | 0 | 0 | 0 |
| **else waiting for partners** | **66%** | **68%** | **56%** | **51%** |
| waiting for the plan; done | 1%; 4% | 1%; 1% | 0; 3% | 1%; 2% |
| *core-seconds: the median host; the last to send* | | | | |
| our code | 22.3; 30.0 | 21.7; 31.9 | 5.3; 8.4 | 5.2; 7.2 |
| the kernel, for us | 10.7; 16.1 | 6.1; 10.9 | 3.1; 4.1 | 1.5; 2.2 |
| the tunnel and other programs | 25.3; 9.6 | 22.0; 13.4 | 16.6; 22.1 | 12.8; 13.9 |
| stolen | 10.5; **78.4** | 9.2; **55.8** | 5.6; **15.9** | 4.6; **12.6** |
| idle | 68.8; 4.3 | 52.8; 1.8 | 20.6; 0.5 | 12.4; 0.3 |
| packets a MB | 42 | 39 | 126 | 103 |

**Why the last were last:** each was a slower machine, which lost 31 to 57% of its cores and was never idle. The tail looks short only because all hosts keep step with it.
Hosts are classed in slices of 0.25 s, so "waiting" includes sending more slowly than 90% of the link. "Our code" includes the benchmark's memory meter, which has taken up to 1.9 s.
A third step on 256 was cut off by the script's time limit.

## The same machines under a trial

The trial, a C program, sends one message for each pair of hosts, into tables that stay open, with no credit or acknowledgements. It makes exact sums, stores them twice, and votes.
It has no recovery, weights or bound on a stopped host's sockets, it is one process a host, and it is told the link's rate. The build that ran here did not make up for lost time.

| | 256: library | trial | plain TCP | 500: library | trial | plain TCP |
|---|--:|--:|--:|--:|--:|--:|
| floors: first step | 2.46 | 1.88 | 2.15 | 3.47 | 1.97 | 1.40 |
| later steps | 2.01 | 1.56, 1.65 | | 2.48 | 1.23, 1.96 | 1.49 |
| second step: half, 90% and all have sent, s | 52, 55, 56 | **29**, 33, 42 | | 33, 34, 36 | **15**, 15, 17 | 14, 14, 21 |
| core-seconds in user code | 21.7 | **8.6** | 0.1 | 5.2 | **2.0** | 0 |
| busy core-seconds in all | 49.8 | **28.6** | 21.4 | 19.5 | **8.4** | 6.5 |
| packets a MB | 39 | 25 | 26 | 103 | 28 | 27 |

The library's core-seconds are the median host's, and the others' the mean's. Plain TCP moves the trial's bytes with no computing, and its only step on 256 was a first one.

- **The trial's median host sends at the floor.** All that is left is the tail, and plain TCP has that too.
- **The same few hosts were among the last in every step.** On 256, three of them lost over half of their cores each time. Moving their ranks to spares would cut most of that tail.
- **One step lost 9 s to one host that was not short of cores.** All others had their data at 18.9 s, and it got its last at 28.1. We take that for TCP's back-off on a few connections, and did not prove it.
- **Ending the lockstep alone won't shorten a step**, since the last host was never idle. It must have less to do, or be replaced.

## A host lost at full traffic

255 hosts and a spare. One was destroyed about 11 s into the first step. Seconds from then, to within 2:

| the refusal | the spare's ranks are members | the next commit | the retry begins | it commits |
|--:|--:|--:|--:|--:|
| 11 | 13 | 21 | 26 | 83 |

## Against MPI, unthrottled

48 hosts of two full-size ranks, 9.4e7 cells, stored. The tunnel then gives about 1 Gbit/s for half of a host's cores, so these machines can't stand for a fast network.

| median seconds | library | our best MPI code | |
|---|--:|--:|---|
| storm, one step | 5.7 | 13.4 | On other hosts of the cluster the library took 6.6 to 7.7, the trial 5.2 to 5.6, and plain TCP 3.6 to 5.0. |
| calm, three steps | 7.3 | 16.1 | |
| 64x1 `mesh 5e6`: stored; bare | 0.48; 0.22 | 0.08 | |
| 64x1 `halo 1e3`: stored; bare | 0.12; 0.10 | 0.08 | The worst of 50 took 0.22, 0.17 and 0.20. |
