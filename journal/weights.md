# A slow host merges less

**Decision.** Each rank measures three things in a round: how long its first pass over its writes took, for how much of the exchange its
core worked, and for how much its window on the link was full. They go up the tree with the next round's report. Rank 0 lowers the *weight* of a
host that was both slow and the bottleneck in two measured rounds in a row, and the planner gives its ranks a share in proportion
(`plan/weights.rs`). One round at the usual speed restores the weight. An exchange under 50 ms is not measured. There is no switch.

## The problem

On real machines the slowest host's cores set the pace, and machines differ by a factor of two. A host must still partition, aggregate
and send its own writes. What it can shed is the merging of its block, the rounding, and the encoding and sending of the block's copy.
In exchange it decodes one value for each touched cell. So the gain grows with the entries that meet in a cell: 29 at Tidewater's full size.

## What it gains

Storm, stored in memory, on 16 namespaces of one rank, each pinned to a core. The slow host shares its core with a spinner, or has half the link.
Other jobs kept the machine's load between 60 and 200, so the figures are rough. They are median steps, in seconds.
"Without" is the same build with the weights ignored. Every answer was checked.

| | without weights | with | gain |
|---|---|---|---|
| slow cores, unthrottled, 1e7 writes into 1e7 cells: the quietest pair of runs | 0.215 | 0.183 | 1.18x |
| the same, noisier pairs | 0.307, 0.375, 0.319 | 0.215, 0.360, 0.259 | 1.43x, 1.04x, 1.23x |
| the same, with single steps of 1 to 4 s from other jobs | 0.286, 0.258, 0.336, 0.253 | 0.509, 0.391, 0.346, 0.327 | lost in the noise |
| slow cores, 4e6 writes into 2e8 cells: 0.2 entries a cell | 0.424 | 0.417 | none |
| half of a link of 400 Mbit/s, 4e6 writes into 8e6 cells | 1.358, 1.355 | 0.748, 0.764 | 1.8x |
| equal hosts, unthrottled | 0.180, 0.220, 0.162, 0.164, 0.201 | 0.178, 0.202, 0.158, 0.174, 0.185 | none |
| the same, beside bursts | 0.189, 0.196, 0.249 | 0.542, 0.333, 0.351 | one step of those 19 had a weight |
| equal hosts, 400 Mbit/s | 0.487 | 0.499 | none: no weight fell |

**The aim of 1.3x for slow cores is not shown.** In the quietest runs equal hosts were only 1.33 times as fast as the job with a slow one,
because no host works for the whole of an exchange, and a spinner takes less than half from a rank that sometimes sleeps. Weights won back
three fifths of that. With a weight of 0.05 the slow host is still busy for 85 to 99% of the exchange, and the others for about 75%: what is left
is its own writes. The first pass, a quarter of a step here, ends before there is a plan, and can't be shed at all.

The slow link gains more than its bytes explain. Full in both directions it took 2.6 times as long as equal links; with little coming in, 1.5 times.

### On real machines

16 machines of 2 cores and 4 ranks, unthrottled, storm with 2e7 writes into 1e8 cells. The slow host ran four spinners. "Without" is an earlier commit. [Every step](../docs/results/16x4-weights.jsonl) after three warm-ups, in seconds:

| | without weights | with | gain, by the medians |
|---|---|---|---|
| equal hosts | 2.99, 2.78, 2.65 | 2.97, 2.91, 2.78 | 0.96x, which is less than steps differ |
| one slow host | 4.77, 3.60, 3.65 | 3.16, 2.91, 3.88 | **1.16x**, where the aim is 1.3 |

The slow host's weight was 0.05 from the third warm-up on, but was back at 1 in the last step, which was the slowest. Among equal hosts one had 0.62 in one warm-up.
[On 256 hosts](full-size.md#the-sixth-run-the-second-data-path-is-slower) no weight fell, though all waited for the same few hosts in step after step.

## Options

| option | what it gave |
|---|---|
| **Weigh by speed alone** | Not built. Where links are the limit, slow cores delay nobody, and shedding one block of 16 adds a fifteenth to what every other link takes in. |
| **Weigh by busy time alone**, giving work back when the host is idle | It swung: weights of 0.37, 1, 1, 0.36, 1 in five steps. A spared host looks like one that has recovered. |
| **Busy time to lower a weight, and the first pass to restore it** (chosen) | The first pass does not depend on the weight, and nor does most of what a host sends. |
| **The rate at which a host receives** | Not built. It falls with the weight, so a wrong weight would confirm itself. |
| **A spared host sends raw pages while its link has room** | 16x2 at 1,400 Mbit/s: 0.443 and 0.412 s, against 0.430 and 0.471 without. Within the noise, so dropped. On fast links pages are raw anyway. |

## What failed

- **Blaming every full link.** A rank whose copy or results go to the slow link waits for it too. In the simulator two such hosts were spared
  wrongly. Now only the fullest links are blamed, and none that is not slow beside one already spared. So a second link that
  becomes as slow as the first, later, is not followed.
- **Restoring a weight when the window had room.** In a round of a few windows the slow link was still the last to deliver. Now its exchange must also be no longer than usual.
- **Comparing links that are never full.** Any time is many times zero, so a host would have stayed spared for good. A link must also be full for much of the exchange.

## What is left

- On a crowded machine a weight does fall now and then on a host that was not meant to be slow: another job had its core for two rounds. It showed no cost.
- A taker gets one stretch of the slow host's block, which lies in few sweeps. Credit must absorb that. Dealing tiles round the takers may do better.
- Entries for a block that the plan relieves are merged and encoded even on a fast link, which suits hot blocks and not these cold ones.
- The median host is the yardstick, so nothing moves if most hosts are slow, and a fast one gets no more than a usual one.
