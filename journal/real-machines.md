# The rebuilt data path on real machines

Each question is written before its machines are borrowed.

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
