# What the fixes cost

**Large steps on fast links cost about the same as before. Tiny rounds take 15% to 30% longer, and inputs of several passes 15%.**
Each bug's page has its costs in availability, formats and the wire; [the changelog](../CHANGELOG.md) lists those.

c5f75ab and c003560 were run in turn, three times each, on one quiet machine of 32 cores (AMD EPYC). Each figure is a run's median step.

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

**Not measured:** a step of the scale model, and a restart. Small jobs on throttled links are [with the fix for slow links](bug-43-news-behind-bulk.md#costs).
The figures for slow links in the README and in docs/performance.md are from before it.

```sh
coscatter run -n 32 --hosts 8 --store FOLDER -- coscatter bench storm --writes 5e6 --steps 9 --json
coscatter run -n 32 --hosts 8 --store FOLDER -- coscatter bench calm --writes 1000 --steps 300 --json
```
