# The surplus: a merger takes more than its link does

**Problem.** [At full size](full-size.md), on 64 hosts of 32 ranks, the busiest rank merged 1.33 to 1.39 times the mean,
and the bar is 1.25. Links were even to 1%. Our synthesised Tidewater had said 1.16 to 1.20.

## The cause

Large hosts show it at any size, in seconds:

    coscatter run -n 512 --hosts 16 -- coscatter bench storm --writes 2e5 --warmup 0

That gave 1.90. A temporary counter split each merger's entries by where they came from:

| rank | merged | other hosts' main words | their remainders | its own host's entries |
|---|--:|--:|--:|--:|
| the busiest, an owner on the shore | 255,034 | 82,609 | 37,982 | **134,443** |
| the median | 132,311 | 106,487 | 17,068 | 8,756 |

A merger is its own speaker, so its own host's entries reach it *before* they are merged: two for a hot cell from each
of 32 ranks, where the plan had counted two in all. The test's model shared that blind spot. At full size a hot cell
costs its owner 126 + 64 entries and was planned at 128 (calculated). Remainders were a wrong guess: they were counted.

Merging those entries in a scratch accumulator first would have hidden them from the figure, and added work.
We left the figure as it is, and taught the plan.

## The cure

- **A sample counts writes**, up to three for each rank and cell. A rank combines any lot that has more.
- **A summary has a third list, the surplus:** what a merger takes and its link does not. That is most of each
  remainder, which costs a link 13 bits and a merger a whole addition, and the merger's own host's unmerged entries.
  One host's sample has only about 8 cells of a block, far too few. So every *other* host vouches for its part of that.
- **Stretches are dealt by kind.** A hot one loads a merger 1.5 to 2.5 times as much as a cold one that loads the link
  alike. Each taker gets the same mixture, so both its rooms are used as planned.
- **A rank combines the lots that it speaks for, too.** It had left them raw, which made no difference to its work, but put
  all its writes to zipf's first cells on one merger's account.

Then the takers were the busiest, and three more causes came out. The busiest merger of 50 synthesised rounds,
and of five rounds of "one block" as in [planning.md](planning.md):

    cargo test --release -p coscatter-core --lib report_ -- --ignored --nocapture

| | 64 hosts: median, worst | 256 hosts | one block |
|---|---|---|---|
| with the surplus, and samples of up to 65,536 cells on large hosts | 1.147, 1.155 | 1.140, 1.268 | 1.173 |
| owners shed more, takers get half the slack | 1.138, 1.156 | 1.145, 1.190 | 1.180 |
| densities evened over 12 points | 1.074, 1.131 | 1.066, 1.129 | 1.144 |
| evened unless a change is 2.5 deviations | 1.079, 1.120 | 1.113, 1.180 | 1.176 |
| **evened unless a change is more than chance gives among so many points** | 1.076, 1.137 | 1.061, 1.150 | 1.016 |

The gaps between single points of a summary are mostly chance, and a taker that was dealt a wide gap got up to three times
what was meant. Fixed groups blur real edges: "seven shores" went from 1.08 to 1.21. A fixed threshold finds false
ones in a long block. On 128 hosts the last row has 1.073 and 1.143, and on 1,024 hosts 1.059 and 1.093.
The busiest link has at worst 1.011, 1.011, 1.017 and 1.049 on 64, 128, 256 and 1,024 hosts.

## On real processes

The busiest merger in each step, before (b2deb9b) and after (f087d58), by the first command:

| | before | after |
|---|---|---|
| storm, 16x32, 2e5 writes | 1.90, 1.98 | 1.10, 1.13 |
| storm, 8x16, 1e5: now a test | 1.60, 1.37, 1.32 | 1.07, 1.09, 1.08 |
| storm, 32x8, 2e5 | 1.17, 1.13, 1.15 | 1.08, 1.06, 1.08 |
| zipf, 64x4, 2e5 | 1.52, 1.40, 1.22 | 1.22, 1.24, 1.25 |
| zipf, 8x4, 4e5 | 1.83, 1.84, 1.99 | 1.54, 1.47, 1.54 |
| graph, 64x4, 2e5 | 1.16, 1.17, 1.17 | **1.22, 1.23, 1.22**; its busiest link has 2% less |
| Tidewater on real machines | 1.33 to 1.39 (64x32) | 1.07 (128x16) |

What is left under zipf is the price of even links. The first hosts' links are full of finished values and copies, so
their ranks can take nothing, and the others take more. A second, lower level for the ranks changed no figure, and was dropped.

## Long sums

On values spread over 200 binades a hot cell's sum has five words, and the plan had counted two. Each rank now
glances at 64 of its values, and its sample says how widely they spread. In `bench/run 64x4 100 wide-values 4e5 2e7`
the busiest link went from 16.5 to 13.1 MB, and its skew from 1.30 to 1.02.

## A gigabit is not a fast link

The model gives the direct plan's busiest merger 2.02, and so did the machines at a tenth of the size. At full size they
gave 2.34, and the mean link carried 4.5% more than under the adaptive plan, far more than the resends explain. Our reading:
a rank that had the link to itself for a moment saw over 64 MB/s, took the link for [a fast one](fast-links.md), and sent
entries unmerged. On a host of four ranks or more it must now see 160 MB/s. We did not run that case again.
