# The rotation on real machines

Each question is written before its machines are borrowed. [The fourth](#fourth-question-where-does-the-release-stand-beside-its-rivals-and-what-does-a-lost-host-cost-it) has the figures of 0.3, and [what stands in the way](#what-stands-in-the-way).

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

**Later steps took 1.7 to 2.0 floors on 256 hosts and 2.4 to 3.0 on 500, so most bars are missed.** 1,000 machines were refused. The run on 500 showed two faults: ranks [passed their memory bound](bug-slab-for-each-turn.md),
which is mended, and [passes never served windows of hosts](#windows-of-hosts-never-ran), which is not. No cell was wrong. On 256, all builds of the library gave the same digests.

| | 256 hosts | bar | 500 hosts | bar |
|---|--:|--:|--:|--:|
| the median host's busy core-seconds, over the trial's | 1.54 | 1.2 | [not known](#500-hosts) | 1.3 |
| packets a MB | 32 | 30 | 59 | 35 |
| the median of later steps, over the trial's | 1.12 | 1.05 | 1.25 | 1.05 |
| first steps, over the trial's | 1.15, 1.29 | 1.05 | 1.44 to 1.67 | 1.05 |
| calm, in floors: first step; second | 2.09; 1.76 | as storm: met | | |

### 256 hosts

The job and the limit are those of the first table. The jobs ran in the order A, the trial, 05218b91, 3b2e110e, B, and calm. A and B are 3b2e110e with batches of events, and with entries before results on a host that is behind.

| floors | A | the trial | 05218b91 | 3b2e110e | B |
|---|--:|--:|--:|--:|--:|
| first step | 2.49 | 1.94 | 2.61 | 2.34 | 2.23 |
| later ones | 1.85, 1.71 | 1.73, 1.57 | 1.97 | 1.89 | 1.99 |
| later ones: the median host's busy core-seconds | 41.8, 41.0 | 27.5, 26.9 | 48.2 | 43.2 | 43.0 |
| of them in user code | 17.6, 17.7 | 8.0, 7.8 | 20.9 | 18.3 | 18.0 |
| when the median host had sent all, s | 33, 35 | 30, 30 | 50 | 38 | 43 |
| packets a MB | 32 | 25 | 40 | 33 | 32 |

| seconds | A: first step | second | third | B: first step | second | calm: first step | second |
|---|--:|--:|--:|--:|--:|--:|--:|
| **the step** | **70.3** | **52.4** | **48.5** | **62.9** | **56.1** | **80.9** | **68.2** |
| the limit | 28.3 | 28.3 | 28.3 | 28.3 | 28.3 | 38.7 | 38.7 |
| *when half, 90% and all of the hosts had* | | | | | | | |
| the plan | 2.0, 2.0, 3.1 | 1.0, 1.0, 1.1 | 0.9, 0.9, 0.9 | 1.6, 1.7, 2.3 | 1.2, 1.2, 1.3 | 1.2, 1.3, 1.9 | 1.1, 1.1, 1.4 |
| sent their first entries | 2.4, 2.6, 7.2 | 1.2, 1.4, 5.0 | 1.0, 1.2, 2.5 | 2.0, 2.3, 9.1 | 1.4, 1.5, 5.4 | 1.9, 3.2, 7.9 | 1.3, 1.4, 3.2 |
| **sent their last** | 63, 64, 70 | 33, 35, 52 | 35, 37, 48 | 57, 59, 62 | 43, 46, 55 | 70, 75, 80 | 47, 53, 68 |
| merged and stored all | 67, 69, 70 | 50, 52, 52 | 47, 47, 48 | 60, 62, 63 | 54, 55, 56 | 78, 80, 81 | 66, 68, 68 |
| *up to the 90%, hosts were* | | | | | | | |
| sending at 90% of the link or more | 22% | 31% | 34% | 25% | 28% | 27% | 32% |
| else computing, with their cores full | 16% | 12% | 14% | 15% | 13% | 12% | 12% |
| else on disk | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| else waiting for partners | 57% | 52% | 49% | 55% | 56% | 57% | 52% |
| *core-seconds: the median host; the last to send* | | | | | | | |
| our code | 18.2; 36.5 | 17.6; 37.3 | 17.7; 26.2 | 18.0; 40.7 | 18.0; 23.6 | 20.5; 45.5 | 20.6; 34.9 |
| the kernel, for us | 10.0; 17.0 | 4.6; 10.2 | 4.2; 8.3 | 8.0; 15.8 | 4.8; 7.4 | 9.3; 18.7 | 5.9; 11.0 |
| the tunnel and other programs | 22.0; 18.6 | 19.6; 28.3 | 19.1; 8.0 | 20.8; 42.9 | 20.2; 13.4 | 27.3; 50.0 | 26.0; 15.2 |
| stolen | 8.7; 65.3 | 6.1; 23.8 | 6.7; 47.7 | 7.9; 24.4 | 7.9; 59.0 | 11.4; 42.8 | 10.2; 70.8 |
| idle | 80.9; 3.2 | 55.6; 4.8 | 47.7; 6.9 | 70.9; 2.0 | 60.2; 8.6 | 92.8; 4.4 | 71.9; 4.5 |

Two hosts were profiled during A's later steps, and one of the last two during B's second.

**Why the last were last:** two slow machines, in nearly every job and in the trial. One lost half of its cores, and the other ran all code at under half speed. In A's third step both had the least weight, 0.05,
and received a sixteenth of what others did. **They still took 47 s, for their own writes alone.** No weight and no schedule can shorten that.

On the second of them, **one store took 30% of the user time**: that of an entry into its page, in `Radix::scatter_to_pages`. Its function has 18% on a usual host. Reading the input five times took 12% on both.
We take the store's time for misses of the TLB and the cache among thousands of open pages. That host spent 34 s in our code to send, and 20 to 23 in the trial's to send and merge.
So the next design to try on slow links is the trial's: few partitions at the source, and tiles only at the gateway.

### 500 hosts

One core, 2 ranks and 250 Mbit/s each, with 1e9 cells and a limit of 14.7 s. The jobs ran in the order of the rows. C and D are a7c30e36 with the same two changes, and E also has the fix for memory.

| | floors: first step | later ones | the fullest rank, MiB; the bound is 355 to 357 |
|---|--:|--:|--:|
| C | 2.65 | 2.45, 2.41 | **396** |
| the trial | 1.85 | 2.17, 1.72 | |
| 05218b91 | 3.14 | 2.76 | 265 |
| a7c30e36 | 2.69 | 2.60, 2.66 | **399** |
| D | 3.09 | 2.42, 2.42 | **395** |
| [plain TCP](#long-messages-gain), three jobs | | | |
| E | 2.91 | 2.99 | 264 |
| E, with windows of hosts by force | 3.12 | 3.37, 3.04 | 288 |

**We lost the hosts' records of all jobs but C**: they were too large to fetch, and we gave the machines back before we had seen that. So the trial's core-seconds are not known, nor why E was slower than C and D.
No rival ran after it. Before its second step a rank waited for its disk for 10 s. On one machine, that build is [no slower](fewer-wakings.md#batches-of-events) than the one before these changes.

| C, seconds | first step | second | third |
|---|--:|--:|--:|
| **the step** | **39.0** | **36.0** | **35.4** |
| half, 90% and all of the hosts had the plan | 0.7, 0.7, 0.8 | 0.5, 0.5, 0.6 | 0.7, 0.7, 0.8 |
| had sent their first entries | 1.3, 1.6, 2.9 | 0.8, 1.1, 3.2 | 0.9, 1.3, 4.1 |
| **had sent their last** | 35, 37, 38 | 31, 32, 36 | 32, 34, 34 |
| had merged and stored all | 36, 38, 39 | 34, 35, 36 | 31, 32, 35 |
| up to the 90%: sending; computing; on disk; waiting for partners | 14%; 30%; 0; 50% | 18%; 23%; 0; 55% | 19%; 23%; 0; 51% |
| the median host's core-seconds: our code; the kernel; the tunnel | 4.9; 2.9; 10.1 | 4.8; 1.4; 9.6 | 4.8; 1.2; 9.4 |
| stolen; idle | 4.2; 16.8 | 3.6; 16.3 | 3.3; 16.4 |
| packets a MB | 56 | 59 | 59 |

The median host was busy for 15.6 core-seconds, where 05218b91 took 19.5 and the trial 8.4 on [other machines](where-the-time-goes.md). In the second step the last host lost half of its core, and was never idle.
In the other two, the last to send were idle for up to a third of the time, so they waited for others.

### Windows of hosts never ran

In later steps each rank asked 1,250 times for its 250 peers: once in each of five passes, for a turn of 175 kB. That accounts for the packets. The mirror had shown one turn a pair, under a simpler plan.
The real plan cuts the array into 2,245 to 3,396 ranges, which leaves 26 to 293 in a window. A window keeps 16, so a third of the writes would lie in the wrong one, and `Rotation::new` allows a sixteenth.
Allowing half was no faster, and the busiest link's skew rose from 1.04 to between 1.10 and 1.17. The plan must deal hot ranges to neighbouring hosts, or a pass must find its writes by tile.

### Long messages gain

The trial's plain TCP, with no computing. Each row is one job.

| | floors: first step | later ones | packets a MB |
|---|--:|--:|--:|
| one message a pair | 1.43 | 1.39, **3.05** | 28, 27, 28 |
| in seven pieces | 1.75 | 1.59, 1.63 | 44, 37, 37 |
| one message, after an ask, with 16 admitted at once | 1.75 | 1.55, 1.59 | 32, 31, 31 |

Even without credit or acknowledgements, seven pieces cost a third more packets, and about 15% more time than the first row's two good steps. Its third was not traced. An ask costs 3 packets a MB, and nearly as much time.

## Third question: where does a host's processor time go now, and what is a step once slow hosts are replaced?

Our code takes 55 ns a write on real hosts and about 37 in the mirror, and only a profile at the real fan-out can say where the rest is.
And one machine can't show what a step takes once [the starved hosts have been replaced](replacing-slow-hosts.md). We profile usual and slow hosts among 256, and then run 250 beside 6 spares.

**Steps took 1.5 to 2.0 floors, and replacing hosts did not lower that: the starved ones were replaced, but others then lost their cores.** No cell was wrong, and equal steps of both jobs on 250 hosts gave the same digests.
No rival ran on these machines, so the figures say nothing about a gain over the last tables. The ranks had one thread each.

| floors | first step | later ones |
|---|--:|---|
| 256 hosts | 1.79 | 1.68, while six hosts were profiled |
| 250 of another 256, with three starved to 40% of their cores, and six spares | 3.31 | 2.08. Then four hosts were replaced: 1.65, 1.50. Then a fifth: 1.74, 1.96, 1.92 |
| the same 250 next, with none starved and none replaced | 1.85 | 2.02, 1.62 |

The median of the five steps after the first moves is 1.74, and the mean of the last row's two is 1.82. That meets the bar of 1.05 times an undisturbed job, but the steps of either job differ by a quarter.
Each move took about 13 s. The hosts were convicted within two steps, since the benchmark's own checks are rounds too.

| seconds | 256: first step | second | 250, none starved: first | second | third | 250: the best after the moves |
|---|--:|--:|--:|--:|--:|--:|
| **the step** | **50.5** | **47.4** | **52.2** | **57.2** | **45.9** | **42.5** |
| the limit | 28.3 | 28.3 | 28.3 | 28.3 | 28.3 | 28.3 |
| *when half, 90% and all of the hosts had* | | | | | | |
| the plan | 2.6, 2.6, 2.9 | 1.1, 1.2, 1.3 | 1.5, 1.5, 2.1 | 1.1, 1.1, 1.2 | 0.7, 0.8, 0.9 | |
| sent their first entries | 3.1, 3.3, 7.8 | 1.4, 1.6, 4.0 | 1.9, 2.1, 5.3 | 1.2, 1.3, 2.3 | 0.9, 1.0, 3.3 | |
| **sent their last** | 43, 46, 49 | 37, 40, 47 | 45, 47, 51 | 38, 39, 57 | 34, 36, 45 | 33, 35, 42 |
| merged and stored all | 49, 49, 50 | 45, 46, 47 | 50, 51, 52 | 56, 57, 57 | 44, 45, 46 | |
| *up to the 90%, hosts were* | | | | | | |
| sending at 90% of the link or more | 30% | 33% | 36% | 31% | 39% | |
| else computing, with their cores full | 26% | 19% | 16% | 12% | 16% | |
| else on disk | 0 | 0 | 0 | 0 | 0 | |
| else waiting for partners | 40% | 43% | 43% | 54% | 42% | |
| *core-seconds: the median host; the last to send* | | | | | | |
| our code | | | 17.1; 24.9 | 17.5; 25.2 | 17.7; 35.6 | 18.0; 19.1 |
| the kernel, for us | | | 7.8; 14.0 | 4.6; 8.9 | 4.3; 7.7 | 4.5; 5.5 |
| the tunnel and other programs; on 256, all three | 50.9; 78.6 | 44.7; 65.7 | 21.7; 20.4 | 21.5; 13.1 | 20.6; 24.7 | 20.6; 10.9 |
| stolen | 8.5; 16.5 | 7.2; 19.1 | 4.5; **41.7** | 4.8; **62.3** | 5.2; 21.0 | 5.7; **44.3** |
| idle | 40.3; 5.4 | 41.3; 9.9 | 52.6; 3.5 | 65.2; 4.0 | 43.2; 3.1 | 35.6; 5.1 |

A host sent 32 packets a MB throughout. The columns for 256 leave out the six profiled hosts.

**Why the last were last:** each was a slower machine, and hardly idle. Eight of the 250 were among the last three in some step with a third or more of their cores stolen, or with our code at half speed. Which were worst changed from step to step.
One host set the last three steps of the starved job. It had 42 to 59 core-seconds stolen in each, was due only after the last, and one spare was left for three such hosts.
So more spares would help only as far as a machine stays slow for minutes. In the starved job's first step, before any weight, every host sent its last entries after 91 s: all waited for the starved receivers.

The median host has sent all after 1.15 to 1.35 floors. Its link carries about 55 of its 62 MB/s, and half of that in the first 4 s, while its cores are full with the scan and the first two passes.

### Where a usual host's time goes now

The mean of two hosts in the second step on 256, with 21.2 s in user code and 5.8 in the kernel under the profiler. They were of family 25 or 26, with AVX-512.

| | core-seconds | ns a write |
|---|--:|--:|
| storing entries into their pages | 3.9 | 12.3 |
| reading the input five times, and locating | 2.9 | 9.0 |
| sorting, encoding and decoding | about 3 | 9 |
| copies, and checksums | 2.2 | 7.0 |
| adding | 1.7 | 5.4 |
| all else, with no function over 0.27 | about 7 | 23 |

[Fetching the pages' lines ahead](straight-to-pages.md#on-two-cores-of-a-real-host) gained nothing. **What stands in the way of 1.15** is that a host needs 43 core-seconds, half of them for these machines' tunnel, and the worst of 250 gets about one core.
To match the limit it would have to need 28. Halving our own code would leave 34. Work would have to leave a slow host within the step, and its own writes cannot.

## Fourth question: where does the release stand beside its rivals, and what does a lost host cost it?

The last tables had no rival, and the data path has changed since one ran. Threads, long inputs and the new judging of paths have never run on 500 hosts, where the trial's processor time is not known either.
And no host has been destroyed at full traffic since the rotation came. We run the release, the trial and 05218b91 in turn on 256 machines, then destroy one beside a spare, and then run the three on 500.

**The release takes 1.4 to 1.9 floors on 256 hosts, and 2.4 to 2.8 on 500. Every bar is missed, and so is the goal of 1.15, which the trial misses too.**
Its later steps are about a tenth shorter than those of 05218b91, which is less than two of our own jobs differ by. Its first steps on 256 are no shorter.
The build is a374fa8b, with one thread a rank. No cell was wrong, and equal steps of both builds gave the same digests. The trial had 32-bit indices, as we do.

| | 256 hosts | bar | 05218b91 | 500 hosts | bar | 05218b91 |
|---|--:|--:|--:|--:|--:|--:|
| later steps: the median host's busy core-seconds, over the trial's | 1.49 | 1.2 | 1.68 | 1.85 | 1.3 | 2.30 |
| later steps: packets a MB | 32 | 30 | 38 | 59 | 35 | 96 |
| the median of later steps, over the trial's | 1.23 | 1.05 | 1.41 | 1.61 | 1.05 | 1.74 |
| first steps, over the trial's | 1.13 to 1.32 | 1.05 | 1.17 | 1.61, 1.73 | 1.05 | 1.86 |

### The release on 256 hosts

The job and the limit of 28.3 s are those of the first table. The jobs ran in the order of the rows. F lost a host, so F and B had 255.

| | floors: first step | later ones | later ones: the median host's busy core-seconds | of them in user code |
|---|--:|--:|--:|--:|
| A | 1.80 | 1.36, 1.50 | 39.9, 40.2 | 14.8, 15.1 |
| the trial | 1.46 | 1.32, 1.28 | 27.3, 27.3 | 6.6, 6.7 |
| 05218b91 | 1.70 | 1.84 | 45.8 | 17.6 |
| F | 1.65 | 1.91, just after the takeover | 40.6 | 14.9 |
| B | 1.93 | 1.69, 1.83 | 41.7, 41.2 | 15.3, 15.3 |

| seconds | A: first step | second | third | B: first step | second | third | 05218b91: first step | second |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| **the step** | **51.0** | **38.3** | **42.4** | **54.5** | **47.8** | **51.8** | **48.1** | **52.0** |
| *when half, 90% and all of the hosts had* | | | | | | | | |
| the plan | 1.5, 1.6, 1.7 | 1.0, 1.0, 1.0 | 0.9, 0.9, 0.9 | 1.4, 1.5, 1.8 | 0.8, 0.9, 1.0 | 1.0, 1.0, 1.1 | 1.3, 1.4, 1.9 | 0.9, 0.9, 1.0 |
| sent their first entries | 2.0, 2.3, 5.6 | 1.1, 1.2, 2.7 | 1.0, 1.1, 2.4 | 1.8, 2.7, 7.5 | 1.0, 1.2, 3.4 | 1.1, 1.3, 3.3 | 1.7, 2.6, 5.7 | 0.9, 1.0, 2.4 |
| **sent their last** | 45, 47, 50 | 31, 34, 38 | 35, 37, 42 | 42, 45, 54 | 33, 35, 47 | 36, 39, 51 | 45, 47, 47 | 46, 51, 52 |
| merged and stored all | 49, 50, 51 | 37, 38, 38 | 40, 42, 42 | 51, 53, 54 | 46, 47, 48 | 49, 50, 52 | 47, 47, 48 | 50, 52, 52 |
| *up to the 90%, hosts were* | | | | | | | | |
| sending at 90% of the link or more | 32% | 45% | 40% | 32% | 36% | 33% | 23% | 18% |
| else computing, with their cores full | 19% | 13% | 12% | 15% | 12% | 11% | 17% | 12% |
| else on disk | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| else waiting for partners | 45% | 37% | 43% | 50% | 48% | 51% | 58% | 65% |
| *core-seconds: the median host; the last to send* | | | | | | | | |
| our code | 15.0; 30.3 | 14.8; 24.6 | 15.1; 28.6 | 14.8; 19.5 | 15.3; 20.0 | 15.3; 17.1 | 17.2; 30.6 | 17.6; 27.4 |
| the kernel, for us | 9.8; 15.8 | 4.3; 5.9 | 4.0; 7.6 | 7.7; 12.6 | 4.6; 7.8 | 4.1; 7.0 | 8.5; 13.1 | 5.5; 9.6 |
| the tunnel and other programs | 23.1; 36.8 | 20.8; 28.7 | 21.1; 28.8 | 22.6; 11.6 | 21.8; 7.5 | 21.8; 5.3 | 22.2; 32.5 | 22.7; 20.4 |
| stolen | 3.9; 16.3 | 3.1; 9.1 | 3.3; 14.9 | 3.6; **58.3** | 3.5; **54.9** | 3.3; **60.1** | 3.5; 13.8 | 3.8; **43.3** |
| idle | 49.8; 2.6 | 32.7; 9.2 | 40.3; 4.8 | 59.9; 6.4 | 49.7; 5.2 | 58.9; 14.3 | 44.0; 5.0 | 53.9; 3.1 |

**Why the last were last:** each was a slower machine. In A they ran all code at about half speed. From F's second step on, one or two hosts lost over half of their cores, and that is why B is slower than A.
No spare was left for them. In later steps half of the hosts have sent all after 1.1 to 1.3 floors, where 05218b91 needs 1.6. In a first step nobody knows the slow receivers yet, and the median host needs 1.4 to 1.6.

**A destroyed host.** In F, one host was destroyed 13 to 15 s into the second step, while a spare waited. All others were refused 11 to 13 s later, under that host's name, and heard it within 0.4 s of each other.
The spare's ranks had joined after another 2.5 s, and **the next commit came 8.9 s after the refusal**. The bar is 5 s and the fetch, which is 2 s by its size. The first step then read back with its bits,
and the second gave the digest of B's.

### The release on 500 hosts

One core, 2 ranks and 250 Mbit/s each, with 1e9 cells and a limit of 14.7 s. The jobs ran in the order of the rows.

| | floors: first step | later ones | later ones: the median host's busy core-seconds | packets a MB | the fullest rank, MiB |
|---|--:|--:|--:|--:|--:|
| C | 2.83 | 2.49, 2.43 | 15.5, 15.4 | 55 to 60 | 270 |
| the trial | 1.64 | 1.45, 1.57 | 8.3, 8.4 | 28 | |
| 05218b91 | 3.05 | 2.62 | 19.2 | 96 to 107 | 267 |
| D | 2.64 | 2.38 | 15.5 | 55 to 59 | 260 |
| E, with a budget of 1,200 MiB, and so one pass | 2.65 | [failed](#a-large-budget-on-a-starved-host) | | 37 | 721 |

| seconds | C: first step | second | third | D: first step | second | E: first step |
|---|--:|--:|--:|--:|--:|--:|
| **the step** | **41.7** | **36.5** | **35.7** | **38.9** | **35.0** | **39.0** |
| *when half, 90% and all of the hosts had* | | | | | | |
| the plan | 1.0, 1.0, 1.3 | 0.6, 0.7, 0.8 | 1.7, 1.7, 1.8 | 0.6, 0.6, 0.7 | 0.5, 0.5, 0.7 | 8.1, 8.1, 8.2 |
| sent their first entries | 1.6, 2.0, 4.5 | 0.9, 1.3, 2.7 | 1.9, 2.4, 4.1 | 1.1, 1.4, 4.3 | 0.7, 1.1, 2.6 | 8.2, 8.4, 10.1 |
| **sent their last** | 38, 40, 41 | 32, 33, 36 | 34, 35, 35 | 35, 37, 38 | 27, 29, 35 | 27, 30, 38 |
| merged and stored all | 36, 38, 41 | 35, 36, 36 | 32, 33, 36 | 34, 36, 39 | 33, 35, 35 | 35, 38, 39 |
| *up to the 90%, hosts were* | | | | | | |
| sending at 90% of the link or more | 14% | 17% | 18% | 15% | 19% | 29% |
| else computing, with their cores full | 24% | 22% | 23% | 25% | 23% | 18% |
| else on disk | 0 | 0 | 0 | 0 | 0 | 0 |
| else waiting for partners | 55% | 57% | 51% | 52% | 54% | 35% |
| *core-seconds: the median host; the last to send* | | | | | | |
| our code | 4.8; 6.7 | 4.8; 5.4 | 4.9; 4.6 | 4.8; 7.0 | 4.9; 6.1 | 3.5; 6.1 |
| the kernel, for us | 2.3; 3.0 | 1.3; 1.4 | 1.2; 1.2 | 2.2; 3.3 | 1.3; 2.3 | 3.5; 5.7 |
| the tunnel and other programs | 10.1; 13.4 | 9.4; 9.7 | 9.3; 9.0 | 9.7; 13.9 | 9.3; 11.7 | 8.5; 13.3 |
| stolen | 3.5; 9.5 | 3.2; **18.4** | 3.3; **16.4** | 3.8; **12.6** | 3.2; **13.8** | 2.6; **12.8** |
| idle | 20.8; 9.3 | 17.8; 1.5 | 16.8; 4.6 | 18.3; 1.8 | 16.0; 0.9 | 20.4; 1.1 |

**Why the last were last:** they lost a quarter to a half of their one core. The usual host needs more core-seconds than the limit has seconds, so a host with half a core needs over two floors.

E asks what [the five passes](#windows-of-hosts-never-ran) cost. With one, a third of the packets go, and the median host sends all within 19 s of the plan, where it took 34 to 37.
The step is no shorter. The plan came only after 8 s, because the slowest host sampled for that long, with most of its time in the kernel, which we take for fresh pages. And the last host was as busy as ever.

### A large budget on a starved host

E's second step failed twice, each time after 26 s, and its time ran out. Both errors named one host as *unreachable*, which was alive. It had lost 55 to 70% of its core, and its link was full of incoming entries.
Its tunnel took most of the rest, which left each of its ranks about a twentieth of a core. The first step read back with its bits.
We guess that the larger room admits more than such a host can unpack, so that its own packets are lost. We have no logs of it, and did not run 05218b91 so. It never happened with the default budget.

### What stands in the way

| bar | the measurement | what was tried | what is left to try |
|---|---|---|---|
| The step | The worst host is hardly idle, in every table of this page. On 256, 1.15 floors are 65 core-seconds. A's worst host was busy for 59 to 83, and 9 to 16 more were stolen. B's had under half of its cores. | [Weights](weights.md), which cannot move a host's own writes; [replacing hosts](replacing-slow-hosts.md), which helps only while the same ones stay slow | Shedding within a step, for first steps. Less processor time, for the rest. |
| Processor time | Our code takes 15 core-seconds to the trial's 6.6, and [no function has over a fifth of that](#where-a-usual-hosts-time-goes-now). The tunnel takes 21 more. | [Batches of events](fewer-wakings.md), [stores straight to pages](straight-to-pages.md), fetching lines ahead | One process a host, as the trial has; tiles only at the gateway, which we calculate at a tenth of the time |
| Packets | 32 on 256 hosts, where an ask costs 3. On 500, each of five passes visits every peer, and one pass has 37. | [Windows of hosts by force](#windows-of-hosts-never-ran), which were no faster | A plan that deals hot ranges to neighbouring hosts; bulk without asks |
