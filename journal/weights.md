# A slow host merges less

**Decision.** An integral controller on rank 0 sets each host's *weight*, and the planner gives its ranks a share in proportion (`plan/weights.rs`).
Its input is the host's delay in the last round, by [the measures that name the last host](the-last-host.md): how late its last entries left and arrived, and
how much busier it was than the median host. The weight moves by three times the delay behind the upper quartile, less 5% of the round. So only the last
few hosts are spared, and one that is on time drifts back to 1. A delay counts as far as the round before had it too, but the first round counts alone.
There are six constants and no switch. **The aim of 1.25x for slow cores is not shown: it gains about 1.15x.**

| rule | what it gave |
|---|---|
| Thresholds on busy time to lower a weight, and the first pass to restore it (until 17790b5) | 13 constants. It gains as much as the controller where one host is at half speed, but from the third step. It never fired on 64 or 256 real hosts, where the slowest ended 5 s of 30 late. |
| Lower every host above the median by its core time | On 64 machines, 1.5 to 1.7 times the floor, which was worse than no rule: the others' links pay. |
| Integrate the delay; only a fall needs two rounds (fda066c) | One round in which others ended later sent the slow host back to 1, for two rounds. |
| The same, but every change needs two rounds | In the simulator a weight that fell by chance in the first step was still down in the fifth. |
| **The same, but a rise of 0.15 needs one round** (a40da6f) | The table below. |

## The problem

On real machines the slowest host's cores set the pace, and machines differ by a factor of two. A host must still partition, aggregate
and send its own writes. What it can shed is the merging of its block, the rounding, and the encoding and sending of the block's copy.
In exchange it decodes one value for each touched cell. So the gain grows with the entries that meet in a cell: 29 at Tidewater's full size.

## What it gains

`bench/throttled` with `CORES=1` on 16 hosts, on a machine of 32 cores that ran nothing else; storm, stored in memory. `SLOW_CORES=5` or `SLOW_LINK=5` makes the slow host.
Each figure is one run's median step in seconds, from its third step on. "Without" is the same build with the weights ignored. Every answer was checked.

| | without | thresholds, 17790b5 | controller, fda066c | controller, a40da6f |
|---|---|---|---|---|
| slow cores, `16x1 0 --writes 1e7 --cells 1e7` | 0.452, 0.468, 0.399 | | 0.399 | 0.395, 0.373 |
| equal hosts | 0.307, 0.291 | | 0.306 | 0.300* |
| slow cores, `16x4 0 --writes 3e6 --cells 1e7` | 0.864, 0.735, 0.723 | 0.670 | 0.630, 0.665 | 0.625, 0.713 |
| equal hosts | 0.532, 0.541 | | 0.491 | 0.549* |
| half a link, `16x1 400 --writes 4e6 --cells 8e6` | 1.303, 1.333 | 0.775 | 0.770 | 0.767* |
| equal hosts | 0.500, 0.513 | | 0.511 | 0.520* |

\* With the trial of raw entries, below.

By the medians slow cores gain 1.14x with one rank on a core and with four. One pair of runs gave 1.37x, but runs with a spinner differ much: in four without weights,
`16x4` took 0.66 to 0.85 s. The slow link gains 1.7x by either rule. Among equal hosts the runs with weights were 8% faster to 3% slower, and in the slower ones few weights fell or none.

**What limits the gain is the host's own writes.** Equal hosts are only 1.4 to 1.5 times as fast as the job with a slow one, and weights win back about two fifths of the difference.
The slow host's first pass takes 0.14 s where the others' takes 0.09, and ends before there is a plan. With one rank and a weight of 0.05, it still works
for all of the exchange, which falls from 0.28 s to 0.245, where equal hosts take 0.20. No weight can shed either part.

The slow link gains more than its bytes explain. Full in both directions it took 2.6 times as long as equal links; with little coming in, 1.5 times.

### The thresholds, on real machines

16 machines of 2 cores and 4 ranks, unthrottled, storm with 2e7 writes into 1e8 cells. The slow host ran four spinners. "Without" is an earlier commit. [Every step](../docs/results/16x4-weights.jsonl) after three warm-ups, in seconds:

| | without weights | with | gain, by the medians |
|---|---|---|---|
| equal hosts | 2.99, 2.78, 2.65 | 2.97, 2.91, 2.78 | 0.96x, which is less than steps differ |
| one slow host | 4.77, 3.60, 3.65 | 3.16, 2.91, 3.88 | **1.16x**, where the aim is 1.3 |

The slow host's weight was 0.05 from the third warm-up on, but was back at 1 in the last step, which was the slowest. Among equal hosts one had 0.62 in one warm-up.
[On 256 hosts](full-size.md#the-sixth-run-the-second-data-path-is-slower) no weight fell, though all waited for the same few hosts in step after step.

## Other options

| option | what it gave |
|---|---|
| **Weigh by speed alone** | Not built. Where links are the limit, slow cores delay nobody, and shedding one block of 16 adds a fifteenth to what every other link takes in. |
| **Weigh by busy time alone**, giving work back when the host is idle | It swung: weights of 0.37, 1, 1, 0.36, 1 in five steps. A spared host looks like one that has recovered. |
| **Busy time to lower a weight, and the first pass to restore it** (the thresholds) | The first pass does not depend on the weight, and nor does most of what a host sends. |
| **The rate at which a host receives** | Not built. It falls with the weight, so a wrong weight would confirm itself. |
| **A spared host sends raw pages while its link has room** | 16x2 at 1,400 Mbit/s: 0.443 and 0.412 s, against 0.430 and 0.471 without. Within the noise, so dropped. On fast links pages are raw anyway. |
| **Raw entries for a cold block that sheds only for its weight**, which a fast link now gets merged and encoded | `16x1`: 0.386 and 0.398 s, against 0.395 and 0.373. `16x4`: 0.655 and 0.661, against 0.625 and 0.713. Within the noise, so dropped. |

## What failed

- **Calling a round large by a fixed count of entries.** No weight ever reached a step. The benchmark scatters a bitmap between steps, which passed that count but
  was too short to measure, and weights that can't be checked are dropped. The simulator has no such rounds. Now a round under a quarter of the usual entries neither uses nor teaches the weights.
- **Expecting a recovered host to end early.** Credit keeps it in step with the others, so its delay may be zero at any weight. Hence the drift.
- **Telling a spared host from a recovered one by thresholds.** That took most of the 13 constants: for links that only waited for a slow one, links that were never full, and windows that had room.
- **Taking the excess that a weight makes for noise.** A rank sheds only if it is 2.5 deviations over its share, and of a spared host's 16 ranks one often looked lower, and kept everything.
  A test on 8 such hosts showed it when a weight fell by chance: a merger skew of 1.28. With weights forced to 0.75, 0.73 and 0.70, the worst step had 1.26, 1.29 and 1.34.
  What a rank is spared now comes off that margin, and the three give 1.11, 1.11 and 1.12.

## What is left

- At the least weight, 0.05, one step of three in that test had a merger skew of 1.93: a rank kept a tenth of a full share, where a twentieth was due. At 0.1 the worst was 1.14.
- Weights fall by chance. With four ranks on a core, equal hosts end up to half a round apart, and one run of two had weights, on up to three hosts and down to 0.27. It showed no cost.
  The simulator's tests used to forbid that, and now bound it: less than one host's share in all.
- A host whose copies go to a slow link is spared too, by up to a half.
- The slow host's weight wanders, mostly from 0.05 to 0.45, and was back at 1 for two steps in two runs of eight.
- The upper quartile is the yardstick, so nothing moves if over a quarter of the hosts are equally slow, and a fast one gets no more than a usual one.
