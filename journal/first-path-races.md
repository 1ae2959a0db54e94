# The races of the first data path

These figures no longer describe coscatter: [the second data path](data-path.md) replaced the code that they measured, and has
[its own](figures-of-0.1.md#on-one-machine). They are kept as what it has to beat. Their bars were lower, mpi-local did not yet race, and all stores were in memory.

![Step times of coscatter at d9211cc, the best MPI version and PETSc, as multiples of the floor](../docs/plots/race.svg)

PETSc's bars are single runs on another machine.

## At 002d564

Measured at 002d564, with one set of defaults and no wrong cell. One threshold changed after it (3c17b70). *Intel* is a virtual machine of 32 cores whose speed varies with its neighbours;
*AMD* is the quiet one of the next sections, where 8826714 ran in turn with it. Ratios are within a run, and misses are bold. The Intel series is in [bench/results](../bench/results/002d564); the runs
marked † were made beside other work, and their outputs were not kept.

| run | bar | Intel | AMD | AMD, before |
|---|---|---|---|---|
| `8x2 0 calm`, bare | at most 1x mpi-direct's time | 0.89, **1.004**, 0.99, 0.91, 0.98, 0.84, 0.98; 0.94†, 0.89† | **1.01**, 0.86, 0.90 | 0.92, **1.06, 1.12** |
| `8x2 0 halo`, bare | the same | **1.15**, 0.84, 0.84; 0.76†, 0.71†, 0.70†, **1.07**† | 0.69, 0.62, 0.61 | 0.71, 0.69, 0.78 |
| `8x2 0 storm`, bare | 1.3x as fast | 1.72, 1.89, 1.74 | 1.63, 1.86, 1.56 | 1.33, 1.44, 1.48 |
| small rounds, bare | at most 3x | 2.2, 2.2, 2.1 | 1.7, 1.7, 1.7 | 1.8, 1.7 |
| small rounds, stored in memory | at most 5x | 3.2, 3.2, 3.1 | 2.4, 2.3, 2.4 | 2.5, 2.5 |

Calm's median is 0.93 and halo's 0.74, **but each missed its bar in two runs**, of twelve and of ten. On Intel those came while a step took half as long again as on a calm day, for MPI too.
[keeping-the-core](keeping-the-core.md) says what changed.

| `64x4 100`, on Intel | x floor (bar) | as fast as the best MPI variant of earlier races (bar) | |
|---|---|---|---|
| storm | 1.21 (1.6) | 2.46 (1.6) | link skew 1.02; worst step 1.05x the median |
| calm | 1.10 (1.55) | 1.38 (1) | |
| zipf, two runs | 1.52, 1.33 (2) | 2.11, 2.23 (2) | |
| halo | 1.55 (2) | bare 2.98 (1) | |
| the seven other inputs, one step each | 1.05 to 1.58 | 1.3 to 5.2 (1) | |

- On calm, adaptive took **1.045** times direct's time by the medians of 36 steps each, where the bar is 1.02. [Gates](gates.md) were the cause. With the threshold of 3c17b70 it took 1.013, over 18 steps each.
- On storm, sum took 1.081 s, max 1.058, min 1.084 and or 0.606. Min and sum differ by less than two runs do.
- With 32 MiB a link-bound step took 0.96 times as long as with the default budget, in 73 MiB of its bound of 604.

## The last full series

The rest of this page is measured at d9211cc, unless it names another commit. Its figures come from one half hour on a virtual machine with 32 AMD EPYC
(Zen 3) cores that ran nothing else, with one set of defaults. Every run of that series is here, and none had a wrong cell.
A run's figure is the median of five steps (200 for small rounds), and ratios are taken within a run. Misses are bold.
[bench/README.md](../bench/README.md) explains the race and the floor, and the outputs are in [bench/results](../bench/results).

## Where links are the limit

`bench/run 64x4 100 WORKLOAD 4e5 2e7 5 ...`

| workload | bar | three runs | |
|---|---|---|---|
| storm | at most 1.6x the floor | 1.21, 1.16, 1.19 | met |
| | 1.6x as fast as best MPI | 2.16, 2.07, 2.04 | met |
| | link skew at most 1.15 | 1.02, 1.02, 1.02 | met |
| | worst step at most 1.25x the median | 1.15, 1.04, 1.11 | met |
| calm | at most 1.55x the floor | 1.11, 1.13, 1.15 | met |
| | no slower than best MPI | 1.32, 1.31, 1.27x as fast | met |
| zipf | at most 2x the floor | 1.38, 1.28, 1.34 | met |
| | 2x as fast as best MPI | 2.09, 2.14, 2.08 | met |
| halo | bare no slower than best MPI | 2.72, 2.73, 2.69x as fast | met |
| | at most 2x the floor | 1.48, 1.49, 1.48 | met |

The goal of 1.2x the floor is reached on calm, and on storm in two runs of three. **Zipf and halo do not reach it.** Zipf has only 4 to 7%
to spare against MPI. An older version (6bb0adf) missed that bar once in three runs (**1.87**), and halo's 2x once (**2.04**), when other virtual machines took cores.

Not every MPI variant ran. Those left out have [been slower](the-manual.md#the-rivals-among-themselves), but for mpi-direct on zipf, which was never timed.

| workload | the best in every run | also ran |
|---|---|---|
| storm | mpi-2stage | mpi-host |
| calm | mpi-direct | mpi-combine, mpi-host |
| zipf | mpi-2stage | mpi-host, once: 7 times as long |
| halo | mpi-host | mpi-direct |

## Where cores are the limit

`bench/run 8x2 0 ...`, with all four MPI variants. Calm's last three runs had only the best, mpi-direct.

| run | bar | each run | | stored, in memory |
|---|---|---|---|---|
| `calm 1e7 3.2e7` | bare at most 1x best MPI's time | 0.74, 0.95, 0.90, 0.91, 0.97, 0.98 | met | 0.87, 1.09, 1.11, 1.23, 1.31, 1.20 |
| `storm 1e7 3.2e7` | bare 1.3x as fast as best MPI | 1.74, 1.33, 1.48 | met | 1.47, 1.10, 1.36 |
| `halo 1e7 1.6e7` | bare at most 1x best MPI's time | 0.78, 0.89, 0.74 | met | 0.84, 0.92, 0.85 |
| `storm 1e3 5e4` | bare at most 3x best MPI's time | 2.04, 1.98, 2.00 | met | |
| | stored at most 5x | 3.11, 2.87, 2.96 | met | |

Calm and storm each came within 3% of the bar, which is less than runs differ. Calm's 0.74 flatters us: other virtual machines took
cores during that run, and MPI needed 0.64 s, against 0.34 to 0.46 in the rest.

**Calm was then level with MPI, and not past it; so was halo on Intel cores.** Later series had [these ratios](../bench/results/fast-links/later.txt), for bare:

| machine and commit | calm, over MPI's time | halo | storm, times as fast | small rounds, bare and stored |
|---|---|---|---|---|
| quiet AMD, d9211cc | 0.94, 0.96, **1.15** | | 1.51, 1.47, 1.44 | 2.0 and 2.9 to 3.0 |
| the same in turn, d7cb086 | 0.98, **1.07**, 0.91 | | 1.43, 1.52, 1.54 | 2.0 to 2.1 and 2.9 to 3.0 |
| idle Intel, d7cb086 | **1.11, 1.03**, 0.88 | 0.81, **1.32**, 0.94 | | |

These older figures are from that Intel machine while it was shared.
At aef2eb5 bare calm took **1.06, 1.08 and 1.39** times MPI's time, and halo 0.95, **1.22 and 1.15**. With the present staging (388d69a and f2224ca), and that
machine often overloaded, calm took **1.27, 1.02, 1.16** and 0.91, and halo **1.14** and 0.86. [fast-links](fast-links.md) and
[small-rounds](small-rounds.md) have the profiles, and what was tried.

## Against the first version

`bench/throttled ... --steps 3`, the [first version](first-version.md) (54d83dd) and the present one in turn. Median seconds of each run:

| run | first version | now | ratios |
|---|---|---|---|
| `64x4 100 storm --writes 4e5` | 1.21, 1.25, 1.19 | 1.05, 1.07, 1.08 | 0.87, 0.85, 0.91 |
| `64x4 100 zipf --writes 4e5` | 0.89, 0.87, 0.88 | 0.75, 0.73, 0.73 | 0.84, 0.83, 0.82 |
| `8x2 0 storm --writes 1e7 --cells 3.2e7` | 0.85, 0.71, 0.82 | 0.44, 0.45, 0.43 | 0.51, 0.63, 0.53 |

On slow links the first version was near the limit already. In the last row the fullest rank now takes 150 to 154 MiB, where it took 131.

## A small budget

`COSCATTER_BUDGET=... bench/throttled 8x2 200 storm --writes 2e7 --cells 1e8 --steps 1 --warmup 0`, in turn.

| | 32 MiB | 256 MiB, the default | bar | |
|---|---|---|---|---|
| seconds | 10.17, 10.15, 10.17 | 10.64, 10.58, 10.54 | at most 1.3x: 0.96, 0.96, 0.96 | met |
| the fullest rank, MiB | 76, 76, 77 | 159, 158, 159 | inside the bounds, 604 and 828 | met |

The memory is resident, shared and socket buffers together. The bound is the budget plus [room for blocks](../docs/guarantees.md), of 48 MiB each.

## Other settings and inputs

The first two are `bench/throttled 64x4 100 WORKLOAD --writes 4e5`, twice each, in turn. The last is
`cargo test -p coscatter --test end_to_end an_idle_rank -- --nocapture`.

| bar | figures | |
|---|---|---|
| on calm, adaptive at most 1.02x direct's time | 0.97 and 0.98 by the medians of 9 steps; 0.998 by the means of all 18 | met |
| on storm, max, min and or no slower than sum | sum 1.09, 1.09 s; max 1.06, 1.05; min 1.07, 1.06; or 0.63, 0.63 | met |
| an idle rank under 1% of a core | 0.2%, over four ranks and five seconds | met |

Seven other inputs ran with `bench/run 64x4 100 WORKLOAD 4e5 2e7 1 ...`. The bar is to beat the best MPI. Each met only the variant that had won
[a race of all four](slow-links.md#other-inputs) at fe17d10. This is one step of each, and steps differ by about 10%.

| | islands | wide-shore | surge | unequal | ordered | graph | wide-values |
|---|--:|--:|--:|--:|--:|--:|--:|
| times the floor | 1.18 | 1.23 | 1.66 | 1.06 | 1.18 | 1.34 | 1.57 |
| as fast as that variant | 2.0 | 2.0 | 2.9 | 1.8 | 1.2 | 5.2 | 1.6 |

Wide values took 1.43 times the floor in the older race. One step cannot tell whether that is a loss.
