# Tidewater at full size

**Problem.** One machine can hold 2,048 ranks only with [tiny inputs](scale.md), and its times mean nothing. Whether a step
of 82 billion writes keeps to its floor and its memory bound has to be seen on real machines.
[docs/performance.md](../docs/performance.md#on-real-machines) has the commands and every figure. This page has the choices, and what is open.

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

## What is left

- The cores no longer explain the time: a usual host is idle for 45% of a step. Host 0's link ran at 430 to 500 Mbit/s for seconds at a time, and between those fell below 200, twice to nothing.
  We suspect the busiest hosts, for which all wait at the end of each sweep, and the [shorter window](gates.md#it-first-made-things-worse). The first 3 s are the first pass.
- A slow host could merge less than its share. Moving a cold range costs only 4% of its traffic at this size (calculated), and in the fourth run a host's idle time in one step foretold the next's well (r = 0.9).
- Each job ran once, so the spread between runs is unknown.
