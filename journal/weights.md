# A slow host merges less

**Decision.** An integral controller on rank 0 sets each host's *weight*, and the planner gives its ranks a share in proportion (`plan/weights.rs`).
Its input is the host's delay behind the upper quartile, by [the measures that name the last host](the-last-host.md). A host is first spared when the job's first long round, or two in a row,
show a delay [beyond luck](#telling-a-slow-host-from-an-unlucky-one). Its weight then moves by twice the delay, less 5% of the round, and is 1 again as soon as it ends in the first quarter.
All hosts together shed at most one share and 5% of the rest. There are seven constants and no switch.
**The aim of 1.25x for slow cores is met with one rank on a core (1.41x), and missed with four (1.14x).**

| rule | what it gave |
|---|---|
| Thresholds on busy time to lower a weight, and the first pass to restore it (until 17790b5) | 13 constants. It gains as much as the controller where one host is at half speed, but from the third step. It never fired on 64 or 256 real hosts, where the slowest ended 5 s of 30 late. |
| Lower every host above the median by its core time | On 64 machines, 1.5 to 1.7 times the floor, which was worse than no rule: the others' links pay. |
| Integrate the delay; only a fall needs two rounds (fda066c) | One round in which others ended later sent the slow host back to 1, for two rounds. |
| The same, but every change needs two rounds | In the simulator a weight that fell by chance in the first step was still down in the fifth. |
| The same, but a rise of 0.15 needs one round (a40da6f) | Equal hosts fell to 0.05 by chance, which raised other links by a tenth and failed a test of skew. Recovery took seven steps. We had loosened the simulator's tests to let it pass. |
| The same, but only after two rounds, beyond three deviations, and only the very last hosts (2e04289) | On 256 machines it spared three hosts from the third step on. Steps took 2.10, 2.20 and 2.00 floors, where a40da6f's rule spared 39 and took 2.42 and 1.68. |
| **a40da6f's, but only beyond what a host has in flight, and with a bound on what is shed** | The simulator's tests of 17790b5 pass again, word for word: no equal host is spared, and recovery takes one step. On those machines it spared 46. |

## The problem

On real machines the slowest host's cores set the pace, and machines differ by a factor of two. A host must still partition, aggregate
and send its own writes. What it can shed is the merging of its block, the rounding, and the encoding and sending of the block's copy.
In exchange it decodes one value for each touched cell. So the gain grows with the entries that meet in a cell: 29 at Tidewater's full size.

## Telling a slow host from an unlucky one

In the simulator's six equal hosts, delays reach 0.66 of a round. A half link gives 1.1 to 1.3, and quarter-speed cores 1.4.

| a delay counts if, in two rounds, it exceeds 5% and | equal hosts that were spared, in five tests |
|---|---|
| the median change between the two rounds | in three |
| the distance between the quartiles | in two |
| the root mean square of the changes | in one |
| three deviations of the changes | in two, after a small change to the merger |
| that, and the part of the round that a host has in flight (2e04289) | in none |
| **the median change, and that part** | in none |

The wrong guess was that luck changes from round to round. The same equal host was 0.5 late twice, with the same bytes as the others. Its round was one and a half windows long, so its last entries
left a whole round trip sooner or later, as the window happened to open. No statistic of the hosts sees that, but the round's size does. At Tidewater's size it is a thousandth.

The others pay for what is shed, so that is bounded. We took that for a bound on the link skew that weights can cause, which was wrong. With five of 64 hosts spared
by force, storm's skew rose from 1.02 to 1.07, as calculated. But zipf's rose from 1.08 to 1.09, 1.20, 1.32 and 1.17, by which hosts they were. So a first round counts alone only if
what is in flight is under 5% of it.

**A second wrong guess** was that nobody need end before a host that will be last whatever it sheds. On real machines a slow host is not late by a fixed amount. Its tunnel takes its cores for what
comes in, it sends at a tenth of its link, and all others stop for it in mid-step. Which of the ten slowest tips over changes from step to step, so all ten must be spared.

With a gain of 3, a host whose merging is half of its work overshot, ended first, got all back, and began again. With 2 it settles from above.

## What it gains

Three runs of each build in turn at 2e04289, of the commands below, on a machine whose other tenants disturbed the first two. Median seconds from the third step on:

| | without | with | gain | median |
|---|---|---|---|--:|
| slow cores, `16x1` | 0.99, 0.53, 0.48 | 0.46, 0.46, 0.34 | 2.16, 1.14, 1.41 | 1.41 |
| slow cores, `16x4` | 0.84, 1.13, 0.80 | 1.21, 0.85, 0.71 | **0.70**, 1.32, 1.14 | **1.14** |
| equal hosts, `16x4` | 0.54, 0.57, 0.53 | 0.56, 0.56, 0.52 | 0.96, 1.01, 1.02 | 1.01 |
| half a link | 1.25, 1.22, 1.21 | 0.83, 0.78, 0.77 | 1.50, 1.57, 1.57 | 1.57 |

In all twelve runs the slow host alone was spared, from the third step on, and no equal host ever was. The slow link's 0.77 s is what it was under the thresholds.

### The earlier rules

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

16 machines of 2 cores and 4 ranks, unthrottled, storm with 2e7 writes into 1e8 cells. The slow host ran four spinners. "Without" is an earlier commit. [Every step](results/16x4-weights.jsonl) after three warm-ups, in seconds:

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

- **Under a power law, sparing a cold host can overload a link**, as above, and that host merges up to twice its weight. We have not found why; the summary is coarsest in the cold tail.
- The least weight was 0.05, at which a rank once kept twice its due. It is now 0.1.
- The gains above are of 2e04289. The present rule is as strict for that one slow host, but may again spare an equal one by chance, within the bound.
- The upper quartile is the yardstick, so nothing moves if over a quarter of the hosts are equally slow, and a fast one gets no more than a usual one.
