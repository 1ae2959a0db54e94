# What the fixes cost

**Large steps on fast links cost up to 8% more, and 18% to 33% more from C. Tiny rounds take up to 30% longer, and inputs of several passes 15%.**
Each bug's page has its costs in availability, formats and the wire; [the changelog](../CHANGELOG.md) lists those.

Two commits were run in turn, three times each, on one quiet machine of 32 cores (AMD EPYC). Each figure is a run's median step, or for C its mean.

| the last code: 32 ranks on 8 pretend hosts, stores in memory | c5f75ab | 4208c10 | ratio of medians |
|---|---|---|--:|
| storm, 5e6 writes, stored | 633, 563, 569 ms | 611, 630, 575 ms | 1.08 |
| the same, bare | 395, 368, 324 ms | 353, 345, 316 ms | 0.94 |
| calm, 1,000 writes, stored | 1.34, 1.17, 1.13 ms | 1.42, 1.54, 1.26 ms | **1.21** |
| the same, bare | 0.94, 0.86, 0.84 ms | 1.09, 0.89, 0.86 ms | 1.03 |
| storm of 2e4 writes on 512 ranks and 64 hosts, as in the scale model | 213, 210, 201 ms | 199, 157, 147 ms | 0.75 |
| a restart under the launcher: the gap between two calm steps around a kill, median of five | 181, 195, 177 ms | 187, 186, 184 ms | 1.03 |

An earlier commit was also timed from C, and its restart in another way:

| 32 ranks on 8 pretend hosts, stores in memory | c5f75ab | 02bf2f2 | ratio of medians |
|---|---|---|--:|
| storm, 5e6 writes, stored | 748, 525, 560 ms | 538, 520, 543 ms | 0.96 |
| the same, bare | 417, 322, 325 ms | 299, 266, 332 ms | 0.92 |
| calm, 1,000 writes, stored | 1.55, 1.05, 0.88 ms | 1.36, 1.18, 1.27 ms | **1.20** |
| the same, bare | 0.86, 0.88, 0.77 ms | 0.87, 0.82, 0.88 ms | 1.01 |
| storm of 2e4 writes on 512 ranks and 64 hosts, as in the scale model | 190, 153, 152 ms | 150, 144, 140 ms | 0.94 |
| a C program, 5e6 random writes into 2.5e8 cells, bare | 440, 344, 357 ms | 390, 474, 493 ms | **1.33** |
| the same, 1,000 writes | 2.57, 0.81, 0.62 ms | 1.05, 0.96, 0.83 ms | **1.19** |
| a restart: from a kill to the next commit, with four kept rounds | 115, 123, 105 ms | 130, 143, 127 ms | **1.13** |

The first run of c5f75ab had to wait for its cores. At edfeb7b, the ratios were 1.04, 0.98, 1.25, 1.06 and 1.06, then 1.18 and 0.93 with another C program, and 1.18.
[Fortran's `begin`](bug-08-fortran-components.md#a-copy-that-is-freed-under-an-open-round) takes 25% to 50% longer besides, for its copy or checksum.

By reading, C pays for [smaller code](bug-42-small-budgets.md) and [a heap of its own](bug-47-slow-signal-handler.md). A release build took 72 s before, and takes 145 s.

An earlier comparison has the disk and a small budget:

| 32 ranks on 8 pretend hosts | c5f75ab | c003560 | ratio of medians |
|---|---|---|--:|
| storm, 5e6 writes, stores in memory | 543, 511, 541 ms | 525, 541, 532 ms | 0.98 |
| the same, stores on a disk | 759, 769, 839 ms | 769, 818, 854 ms | 1.06 |
| the same, bare | 311, 297, 325 ms | 274, 290, 321 ms | 0.93 |
| the same, bare, with a budget of 32 MiB | 531, 524, 532 ms | 612, 571, 611 ms | **1.15** |
| calm, 1,000 writes, bare | 0.76, 0.71, 0.63 ms | 0.83, 0.91, 0.81 ms | **1.17** |
| the same, stores in memory | 1.06, 0.89, 0.83 ms | 1.13, 1.16, 1.12 ms | **1.26** |
| the same, stores on a disk | 6.8, 5.2, 6.6 ms | 8.6, 9.4, 8.1 ms | **1.30** |

The first three differ by less than their runs do. The fixes were not timed one by one. By reading, several passes pay for
[the stronger checksum](bug-15-weak-checksum.md), a stored round for [one more sync](bug-02-old-voter-disks.md), and every call for
[blocking signals](bug-47-slow-signal-handler.md) while it holds a lock.

**Slow links** have [their own table](bug-43-news-behind-bulk.md): rounds take up to 10% longer at 4 to 20 Mbit/s, and 25% to 85% longer at 10 Mbit/s with 80 ms of distance.
The figures from real machines in the README and in docs/performance.md are from before all these fixes, and could not be measured again.

```sh
coscatter run -n 32 --hosts 8 --store FOLDER -- coscatter bench storm --writes 5e6 --steps 9 --json
coscatter run -n 32 --hosts 8 --store FOLDER -- coscatter bench calm --writes 1000 --steps 300 --json
```
