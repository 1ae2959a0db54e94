# The rotation on real machines

Each question is written before its machines are borrowed.

## First question: what does a step cost two cores, once nobody keeps step?

One machine shows no gain from [the rotation](rotation.md): its cores are pooled, a packet costs little there, and its ranks do not take turns in one cache.
On real hosts our code took 2.5 times the trial's processor time, and one machine gives 1.4. Only the real job's fan-out on two cores can say where the rest goes,
and whether senders that drift keep 256 links full. We run the rotation, the trial and 05218b91 in turn on 256 machines, and profile three hosts.

**Senders no longer keep step, but the step is no shorter.** It is still as long as the processor time of the most starved host, and a host's has fallen by only 6%.

256 virtual AMD machines of 2 cores and 8 ranks, capped at 500 Mbit/s. A stored storm of 4e7 writes a rank into 2e9 cells. The limit is 28.3 s: 8 bytes for each distinct cell that the busiest host must send.
The jobs ran in the order A, the trial, 05218b91, B. A and B are one build, with the rotation, open tables and receipts. It had 16 codegen units, the bitmap for its passes, and laps that cut a pair's turn into seven.
No cell was wrong, and both builds gave the same digests.

| seconds | 05218b91: first step | second | B: first step | second | third | A: first step | second |
|---|--:|--:|--:|--:|--:|--:|--:|
| **the step** | **67.5** | **55.8** | **66.1** | **54.8** | **51.8** | **88.9** | **66.8** |
| over the limit | 2.39 | 1.97 | 2.34 | 1.94 | 1.83 | 3.15 | 2.36 |
| *when half, 90% and all of the hosts had* | | | | | | | |
| the plan | 1.4, 1.6, 2.2 | 0.9, 0.9, 1.1 | 2.3, 2.3, 2.7 | 1.3, 1.4, 1.5 | 0.8, 0.9, 0.9 | 1.4, 1.5, 1.8 | 1.2, 1.3, 1.3 |
| sent their first entries | 1.7, 2.9, 6.0 | 1.0, 1.2, 2.8 | 2.7, 3.1, 6.7 | 1.5, 1.8, 3.6 | 1.0, 1.3, 3.6 | 2.0, 3.3, 6.0 | 1.4, 1.7, 3.8 |
| **sent their last** | 64, 66, 67 | 50, 54, 55 | 50, 52, 65 | 42, 45, 54 | 39, 41, 51 | 57, 65, 88 | 44, 48, 67 |
| merged and stored all | 66, 67, 67 | 53, 55, 56 | 63, 64, 66 | 52, 54, 55 | 49, 51, 52 | 86, 88, 89 | 64, 66, 67 |
| *up to the 90%, hosts were* | | | | | | | |
| sending at 90% of the link or more | 8% | 10% | 19% | 24% | 25% | 13% | 19% |
| else computing, with their cores full | 22% | 22% | 23% | 22% | 24% | 19% | 18% |
| else on disk | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| else waiting for partners | 68% | 64% | 55% | 50% | 48% | 65% | 58% |
| *core-seconds: the median host; the last to send* | | | | | | | |
| our code | 23.4; 44.1 | 23.2; 34.0 | 21.1; 33.3 | 21.2; 29.8 | 21.4; 25.6 | 21.0; 47.2 | 21.3; 40.2 |
| the kernel, for us | 9.9; 15.1 | 6.2; 9.7 | 9.7; 13.9 | 5.9; 8.6 | 5.4; 8.4 | 11.5; 24.5 | 6.0; 15.4 |
| the tunnel and other programs | 24.2; 48.8 | 22.4; 20.3 | 22.6; 18.3 | 21.4; 17.6 | 21.1; 12.0 | 24.9; 38.4 | 22.2; 27.2 |
| stolen | 11.0; **25.4** | 8.0; **43.7** | 10.0; **58.6** | 9.0; **47.4** | 9.6; **53.2** | 14.9; **62.4** | 10.2; **45.7** |
| idle | 63.4; 0.4 | 51.0; 7.8 | 66.6; 15.7 | 51.2; 5.6 | 44.7; 4.2 | 103.4; 4.7 | 71.9; 4.2 |
| packets a MB | 41 | 39 | 35 | 34 | 34 | 35 | 34 |

The trial of [where-the-time-goes](where-the-time-goes.md) took 2.01 and 1.69 floors, 25 packets a MB, and 30.2 busy core-seconds in its second step, 9.1 of them in its own code. Our 48.5 are 1.6 times that, and the bar is 1.2.

**Why the last were last:** each was a slower machine, and hardly idle. One host was last in both steps of A, in the trial, and in the first step of 05218b91. It then recovered, so A and B differ by more than the builds do.
Its code ran at half speed, beside what was stolen, and the plan had already cut its share of the merging to a third. In A the median host sent at 53 of its 62.5 MB/s, and after 34 s had only that host left to serve.

### Where a usual host's time goes

A profile of A's second step, with 17 s in user code and 5.6 in the kernel:

| | core-seconds | ns a write |
|---|--:|---|
| the source | 5.8 | partitioning 7.6, and reading five times 5.8 |
| combining | 4.2 | sorting 3.8, coding 4, and adding 3.2 |
| copies | 1.1 | 3.5 |
| a long list of small functions in the runtime | 4.5 | 14, which we take for the cost of waking with cold caches |

### What follows

1. **Halve the processor time.** Nothing else shortens the step on such machines. The mirror leaves out the runtime, and so a quarter of the time.
2. **Move a starved host's ranks to a spare.** With its own input to read, a lower weight can't save it.
3. The median host's last entries wait for starved receivers, which is why half still count as waiting.

## Second question: do fewer wakings reach the step, and what do 500 and 1,000 hosts show?

A rank now [takes its events in batches](fewer-wakings.md), which one machine can only model with hosts that share their cores with others. Real hosts must say how much of the runtime's 4.5 core-seconds
and the kernel's 5.6 that removes, and whether links stay full. The rotation has also never run on 500 hosts, where we sent 103 packets a MB, and nothing has run on 1,000.
We ask once for 1,000 machines. We run the library, the trial and 05218b91 in turn on 256, with one job of calm, and then on 500. There the trial's plain TCP also says whether long messages gain anything.
