# Tidewater at full size

**Problem.** One machine can hold 2,048 ranks only with [tiny inputs](scale.md), and its times mean nothing. Whether a step
of 82 billion writes keeps to its floor and its memory bound has to be seen on real machines.
[docs/performance.md](../docs/performance.md#on-real-machines) has the commands and every figure. This page has the choices, and what is open.

## 64 hosts, not 256

The rehearsal on 16 hosts of the intended kind took 1.35 to 1.46 times its floor, and decided [two designs](exchange.md).
Then a request for 256 machines could not be met, and we did not ask for as many again.

| choice | keeps | gives up |
|---|---|---|
| fewer hosts of 8 ranks | the host, and its cores for each byte | the number of ranks, and with it the hot owners' share |
| **64 hosts of 32 ranks and 8 cores** | all ranks, writes and cells; four ranks a core | 256 rails a rank, small credits, and a host's weaker combining |

The rehearsal had been the first kind, so we took the second. Links of 500 Mbit/s would have given a floor of 95 s
(calculated), and cores so idle that the ratio would flatter us. We capped them at 1000, for a floor of 48 s. A rank then still
has half of the intended bandwidth. The run held 512 cores for 14 minutes.

## What held

Nothing had to be changed to make it run: this was the first attempt, at `50dcaae`. Storm took 1.20 to 1.25 times its floor and
calm 1.19. Links were even to 1%, the fullest rank used 162 MiB of its 345, and no answer was wrong. After a host's power loss the
job committed again 3.7 s after its restart, and the last commit read back the same.

## What did not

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

## Not run

- 256 hosts. By [calculation](../docs/performance.md#256-hosts-calculated) the slowest host's cores would put a step at the bar or beyond.
- An undisturbed step 4. The retried one passed its checks, but its digest has no twin to be compared with.
- A second run of anything, so the spread between runs is unknown.
