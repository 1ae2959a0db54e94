# The figures of 0.3

**Most bars for a scatter's speed are missed. On fast links 0.3 is about as fast as 05218b91, and [in some places slower](#slower-than-05218b91).**
It gains on cliffs, on even writes at full fan-out, with threads, and in steps, where a particle code went from up to 10 times MPI's time to 1.05 to 1.4. No answer was wrong.

## The bars

Medians. Two figures with a semicolon are a first step's and later ones', unless the row says otherwise. A † marks the figure of the bar's own issue, which was not timed again.

| issue | figure | 05218b91 | now | bar | |
|---|---|--:|--:|--:|---|
| 61 | 120x1 storm, floors; the trial takes 1.22; 1.13 | 2.01; 1.54 | 1.86; 1.48 | 1.28; 1.18 | **missed** |
| | wide-shore, later steps | 1.83 | 1.70 | 1.2 | **missed** |
| | zipf, and graph | 2.62, 3.18 | 2.62, 2.78 | 1.35 | **missed** |
| | 32x4 on a core each, floors | 3.86; 3.50 | 4.26; 4.12 | the trial's 3.25; 3.15 | **missed** |
| | 40x2, floors | 1.25; 1.18 | 1.42; 1.28 | no worse | **missed** |
| | with pauses, stutter, loss and cuts: later steps | 1.24, 1.20, 1.21, 1.20 | 1.30, 1.26, 1.24, 1.29 | no worse | **missed** |
| | with a link at half speed | 2.24; 1.76 | 2.24; 1.86 | no worse | **missed** |
| | cores at half speed, on 8x2, s | 1.36; 1.01 | 1.56; 1.11 | no worse | **missed** |
| | transposed writes over even ones | 5.25 | 0.82 | 1.3 | met |
| | the mirror on slow links, ns a write | 43.5 | 35.8 | 26 | **missed** |
| 62 | the mirror: calm, and storm | 36.0, 31.1 | 23.4, 29.6 | 18, 15.5 | **missed** |
| | those over the roofline beside them | 6.4, 5.2 | 3.9, 5.9 | 3 | **missed** |
| | 4x8, later steps, s: storm, and calm | 1.61, 1.81 | 1.68, 1.45 | 0.97, 1.09 | **missed** |
| | their first steps over those | 1.17, 1.12 | 1.05, 1.06 | 1.2 | met |
| | 8x4 storm, times as fast as the best MPI: bare, and stored | 2.2, 1.7 | 2.2, 1.8 | 3, 2.5 | **missed** |
| | calm | 1.5, 1.25 | 1.5, 1.2 | 2.2, 1.7 | **missed** |
| | zipf, bare | 1.9 | 2.1 | 2 | met, in two runs of three |
| | stencil, ordered, islands | 1.5, 1.5, 1.6 | 1.4, 1.4, 1.4 | 2 | **missed** |
| | wide-shore, surge, graph | 1.7, 1.5, 1.5 | 1.6, 1.5, 1.4 | 2 | **missed** |
| | unequal | 1.05 | 1.02 | 1.2 | **missed** |
| | wide-values | 1.1 | 1.5 | 1.2 | met |
| | mesh, bare, over MPI's time | 2.0 | 1.9 | 1.5 | **missed** |
| | speed with 4 threads, and 8: calm | 1† | 2.3, 3.3 | 3, 4.5 | **missed** |
| | storm | 1† | 3.3, 4.2 | 3, 4.5 | met, and **missed** |
| 63 | a long input, by its case's own ratio | 64† | 1.04 | 2 | met |
| | a `read` of a hot spot | 45† | 1.62 | 3 | met |
| | sparse keys that repeat, and their pattern | 10† | 1.93, 0.95 | 4, 1.3 | met |
| | a partly full block | 6† | 1.51 | 2 | met |
| | a hot cell of wide values | 5† | 0.00 | 1 | met |
| | gathers of two components, and rows of 4,096 | fail† | pass | pass | met |
| | points that the sweep flags | | 4 of 461 | 0 | **missed** |
| 65 | the coastal model over MPI's time: `short 1x8` | 8.3 | 1.08 | 1.3 | met |
| | `short 4x4` | 9.8 | 1.38 | 1.3 | **missed** |
| | `large 4x4` | 1.87 | 1.05 | 1.15 | met, in two runs of three |
| | the same with `deposit` | 6† | 2.8 | 1.5 | **missed** |
| | a halo sum in a step, 8^3 and 64^3: 1x8 | 2.2 to 23† | 6.1, 2.0 | 2, 1.35 | **missed** |
| | 4x2 | | 1.37, 1.20 | 1.35 | **missed**, and met |
| | 8x4 | | 1.15, 1.22 | 1.35 | met |
| | alone: 1x8 | | 139 µs, 2.50 | 80 µs, 2.5 | **missed**, and at the bar |
| | 4x2 | | 3.3, 1.7 | 2.5 | **missed**, and met |
| | 8x4 | | 2.51, 1.8 | 2.5 | at the bar, and met |
| | the slowest 1% in a step: 1x8 with 8^3, and the rest | | 7.8, 1.0 to 1.5 | 2 | **missed**, and met |
| | an exchange of 1e6 mixed records: 1x8, and 4x2 | 8† | 2.2, 1.34 | 1.2 | **missed** |
| | a broadcast of 32 MB | 6† | 3.8, 0.38 | 1.2 | **missed**, and met against Open MPI's poor default |

The bars of real machines are on [their own page](rotation-on-real-machines.md).

## Slower than 05218b91

| where | by | what is known |
|---|--:|---|
| Tiny rounds back to back, from C, Fortran and Python | 23 to 33% | Not traced. Under `bench/run`, whose rounds are cold, C was 3% faster than the old build, and at a374fa8b 4% slower. We suspected that the release compiles the runtime for size, and were wrong. In four turns of five jobs of `bench/short.c` on 4x2, a374fa8b, which does not, took 451 to 491 µs, and the release 451 to 488. |
| `8x2 0 storm`, 1e7 writes, stored | 7 to 45% | Not traced. Steps of one job differ by up to 70%. |
| 32x4 on a core each | 18%, or 14% without the spoilt run | A link carries 358 MB, as with `COSCATTER_LINKS=slow`, where 05218b91 sent 447 to 535. So the plan takes the slow way at [the crossing](judging-links.md#the-crossing), and the old build combined less. Reading and the vector loops take 4 ns a write more. The fast way was not timed. |
| 40x2, and its faults | 2 to 8%; a first step up to 16% | [Senders drift apart.](rotation.md#why-40x2-lost) |
| A host with slow cores; 4x8 storm; 8x4 ordered and unequal | 10%; 4%; 2 to 16% | Not traced. The ranges of the first two overlap. |

## What stands in the way

| miss | profile | limit | designs tried | the obstacle | still missing |
|---|---|---|---|---|---|
| 120x1, and the slow mirror | [a real host's](rotation-on-real-machines.md#where-a-usual-hosts-time-goes-now) | the floor, and the trial | [rotation](rotation.md#what-failed), [batches](fewer-wakings.md), [receipts](receipts.md) | Scarce cores: five readings, sorting and encoding, with no large single cost. | Any profile of 120x1 itself, of zipf and of graph. |
| 32x4 | [below](#profiles) | the trial | [the crossing](judging-links.md#the-crossing) | 74 ns for each of a core's 8e7 writes are 5.9 s, which is nearly the whole step. | The fast way there. |
| 40x2 | [the links' counters](rotation.md#why-40x2-lost) | the floor | credit alone, other laps, entries first | The last lap's results wait for the slowest sender. | A shorter last lap. |
| The fast mirror | [calm's](two-partitions.md#what-stands-in-the-way) | 5.0 to 7.5 ns | [two partitions](two-partitions.md#what-failed) | The partitions alone exceed the roofline. Hot writes cost twice as much as cold ones. | Storm's profile by stage. |
| 4x8 | [below](#profiles) | [11.6 ns](two-partitions.md#what-stands-in-the-way) with 32 cores busy | [streaming, held sums, passes](long-inputs.md#what-failed) | Reading the input in several passes takes 12.5 ns of 41, and the vector loops 12. | A design that reads once and keeps its tables in the cache. |
| 8x4 against MPI | [below](#profiles) | the same | [fast-links](fast-links.md), [storing](stored-on-fast-links.md), [no copy](two-partitions.md#what-failed) | It has too few tiles for zones, so its way hardly changed. The kernel takes 13 to 19 ns, and the engine's turns, in which it waits, 7 to 8. | Profiles of the seven other workloads that miss. |
| Mesh | [below](#profiles), and [by stage](own-writes.md#the-roofline-and-where-the-time-goes) | [132 MB moved for a plain loop's 106](own-writes.md#memory-is-the-limit) | the same page | Exact tables are twice as large, and must be rounded. | |
| Threads | [which stages stay on the engine](threads.md#what-is-a-job) | as many ranks: 0.23 s, for four threads' 0.39 | [five](threads.md) | One thread serves a link, and turns do not overlap. | A profile in figures. |
| The sweep | | its floors | [earlier cliffs](sweep.md) | Not known. Two flags follow a job's first load, which may only be cold. | A second run, and profiles of all four. |
| Halos | [by stage](steps.md#where-a-tiny-sums-time-goes) | MPI | [several](steps.md#earlier-runs) | Letters go through the engine, and are copied four times. | Mailboxes. |
| Records, broadcast | [shares](records.md#figures) | one copy | [two](records.md#figures) | Four copies within a host. | Lent pages. |
| `short 4x4` | [by phase](records.md#the-coastal-model) | MPI | [steps](steps.md), [syncs](unstored-rounds-sync.md) | The commit, an allreduce that can't overlap, and new halos. | |
| `deposit` | [by stage](deposit.md#the-coastal-model) | 1.8, with a fused kernel | [four](deposit.md) | It must be handed arrays, and adds exactly. | Why it is 2.8 here and 2.1 there, on another processor, shape and build. |

Not timed: an Intel machine; types and operations other than sums of doubles; the sweep's axis of ranks, and its bytes, which need throttled links; whole steps from Fortran and Python.

## Method

Each series had a fresh machine of 32 virtual AMD EPYC cores with AVX2, which ran nothing else. The builds took turns, three times. Stores were in memory, but for the coastal model's.
Every job checked its answers, but the mirror prints only a digest, and the threads' digests were only compared with each other.

| series | our build | seconds that the cores waited for their host, in each of the six turns |
|---|---|---|
| A | a374fa8b | 14, 4, 19, 3, 6, 4 |
| B | 7a732763 | **92, 101, 97**, 15, 2, **607** |
| C | 755d53a4, with the release's settings: fat LTO, and the runtime compiled for size | **70**, 1, 3, 4, 22, 2 |

**The bold turns are spoilt.** They are shown, and count in the medians. In B they are the first two runs of 05218b91, and our first and third. In C it is the first run of the races, the first version and the old build.
The data path is the same in all three, but for one fix to `deposit`. Storm, calm and mesh ran in A and C, and the table above has the median of all six.

## Every run

### Races

```sh
BUILDS=old=PREFIX bench/run 8x4 0 W 5e6 3.2e7 3 coscatter coscatter-bare old old-bare mpi-local mpi-direct mpi-combine petsc
```

Milliseconds, with both builds in one job. In A, storm, calm and mesh had five steps, and **the old build paid for a copy of its block that ours did not**, which flatters us by a little. For C, `contenders/coscatter.c` was changed to give both builds `out`. It left out the rivals that had lost in A.
The 8x2 races have `5e4 200` or `5e6 20` for cells and steps, and `mpi-host` too. Gathers and patterns set `TASK`, and the pattern of mesh is `4x2 0 mesh 1e5 8e5 50`.

| | bare | stored | 05218b91: bare | stored | the best MPI | PETSc |
|---|---|---|---|---|---|---|
| storm, A | 285, 188, 227 | 399, 238, 254 | 244, 198, 203 | 376, 252, 256 | 529, 458, 445 | 926, 850, 870 |
| storm, C | 342, 264, 274 | 524, 370, 349 | 406, 303, 233 | 495, 361, 392 | 706, 706, 647 | |
| calm, A | 233, 197, 209 | 275, 272, 247 | 213, 189, 218 | 272, 273, 256 | 345, 335, 325 | 879, 860, 857 |
| calm, C | 355, 282, 263 | 440, 386, 409 | 374, 264, 322 | 424, 321, 406 | 507, 410, 434 | |
| mesh, A | 73, 64, 72 | 113, 100, 95 | 88, 70, 70 | 103, 98, 97 | 40, 33, 38 | 70, 65, 64 |
| mesh, C | 94, 85, 103 | 142, 125, 126 | 91, 82, 95 | 127, 128, 143 | 50, 42, 46 | |
| zipf | 213, 218, 239 | 270, 274, 243 | 251, 186, 253 | 261, 213, 245 | 478, 461, 469 | |
| unequal | 606, 543, 556 | 657, 588, 627 | 579, 527, 510 | 571, 542, 579 | 544, 555, 572 | |
| wide-values | 348, 326, 339 | 396, 424, 400 | 471, 461, 418 | 488, 503, 494 | 523, 502, 464 | |
| stencil | 195, 244, 243 | 305, 319, 284 | 210, 222, 204 | 281, 315, 296 | 318, 353, 312 | |
| unstructured | 107, 116, 95 | 164, 155, 139 | 170, 106, 111 | 190, 180, 169 | 51, 49, 47 | |
| ordered | 215, 197, 225 | 298, 255, 270 | 211, 176, 195 | 272, 242, 270 | 314, 269, 308 | |
| halo | 258, 255, 281 | 342, 320, 386 | 263, 243, 254 | 335, 311, 345 | 179, 173, 199 | |
| islands | 227, 237, 263 | 346, 281, 321 | 249, 251, 231 | 331, 295, 330 | 409, 294, 367 | |
| wide-shore | 282, 259, 255 | 340, 298, 331 | 255, 271, 288 | 310, 317, 348 | 433, 402, 518 | |
| surge | 245, 248, 266 | 293, 303, 315 | 247, 263, 246 | 299, 309, 327 | 351, 393, 405 | |
| graph | 256, 261, 263 | 268, 265, 305 | 233, 234, 256 | 274, 256, 286 | 387, 343, 379 | |
| 8x2 halo 1e3 | 0.95, 0.94, 0.93 | 1.39, 1.44, 1.39 | 0.89, 0.90, 0.88 | 1.32, 1.36, 1.34 | 0.27, 0.26, 0.25 | |
| 8x2 storm 1e3, A | 0.99, 1.08, 1.00 | 1.38, 1.52, 1.41 | 0.96, 1.03, 0.95 | 1.35, 1.49, 1.38 | 0.45, 0.50, 0.46 | |
| 8x2 storm 1e3, C | 1.35, 1.17, 1.05 | 1.94, 1.67, 1.45 | 1.40, 1.21, 1.10 | 2.00, 1.68, 1.50 | 0.64, 0.56, 0.52 | |
| 8x2 halo 1e5 | 5.1, 5.8, 5.3 | 9.5, 10.5, 9.9 | 5.4, 5.5, 5.6 | 9.5, 10.1, 9.4 | 1.8, 2.3, 2.2 | |
| 8x2 storm 1e5 | 6.2, 6.9, 6.9 | 9.0, 9.8, 9.4 | 7.0, 7.6, 7.8 | 10.0, 9.9, 11.8 | 4.8, 5.3, 5.3 | |
| gather, calm | 375, 311, 337 | 399, 303, 361 | 378, 299, 329 | 354, 302, 341 | 333, 309, 331 | 892, 825, 903 |
| gather, storm | 326, 312, 340 | 347, 363, 340 | 334, 334, 320 | 382, 305, 320 | 521, 492, 534 | 783, 713, 762 |
| pattern, mesh | 1.24, 1.23, 1.33 | 2.03, 2.01, 2.10 | 1.22, 1.19, 1.28 | 2.01, 1.99, 2.14 | | 0.29, 0.24, 0.30 |
| pattern, graph | 245, 227, 232 | 252, 262, 234 | 249, 254, 230 | 245, 247, 251 | | 237, 199, 192 |

The best was `mpi-local` for mesh, unstructured and halo, `mpi-combine` for zipf, `mpi-host` for the storm of 1e3, and else `mpi-direct`.

### Whole jobs

```sh
bench/throttled 4x8 0 W --writes 4e7 --cells 3.125e7 --warmup 0 --steps 4
COSCATTER_BUDGET=64MiB taskset -c 0-3 bench/throttled 120x1 25 W --writes 4e6 --cells 3e7 --warmup 0 --steps 3
CORES=1 bench/throttled 32x4 2000 storm --writes 2e7 --cells 1.25e8 --warmup 0 --steps 3
FAULT=F taskset -c 0-7 bench/throttled 40x2 40 storm --writes 3e6 --cells 4.7e7 --warmup 0 --steps 3    # or SLOW_LINK=5
CORES=1 SLOW_CORES=5 bench/throttled 8x2 1000 storm --writes 1e7 --cells 1.6e7 --warmup 0 --steps 4
```

Each step, in floors unless marked, with a slash between jobs. 4x8 is of series A, and the rest of B. 4x8 and 32x4 had the machine to themselves.
**The others ran three or four at a time, on cores of their own**, and so 40x2 had 8 cores where its bar names all. Pinning 40 hosts needs 40 cores, so 8x2 stands in for slow cores. The trial had its own default budget.

| | 05218b91 | now | the trial |
|---|---|---|---|
| 4x8 storm, s | 1.88 1.61 1.63 1.70 / 1.76 1.45 1.57 1.43 / 2.02 1.66 1.61 1.53 | 1.77 1.58 1.84 1.68 / 1.83 1.71 1.76 1.61 / 1.64 1.59 1.78 1.64 | |
| 4x8 calm, s | 2.17 1.91 1.84 1.86 / 1.89 1.68 1.76 1.78 / 2.03 1.80 1.83 1.81 | 1.73 1.43 1.49 1.50 / 1.53 1.48 1.45 1.54 / 1.54 1.45 1.40 1.45 | |
| 120x1 storm | 2.19 1.59 1.44 / 1.79 1.60 1.57 / 2.01 1.50 1.47 | 1.86 1.63 1.41 / 1.90 1.61 1.42 / 1.79 1.53 1.34 | 1.76 1.19 1.12 / 1.17 1.13 1.11 / 1.22 1.15 1.09 |
| wide-shore | 2.33 1.70 1.88 / 1.80 1.96 1.88 / 2.01 1.77 1.65 | 1.95 1.79 1.70 / 2.08 1.73 1.69 / 1.94 1.55 1.60 | |
| zipf | 4.00 2.64 2.63 / 2.94 2.89 2.60 / 3.35 2.54 2.43 | 3.83 2.64 2.55 / 3.88 2.64 2.80 / 3.62 2.55 2.59 | |
| graph | 3.09 3.08 3.31 / 3.75 3.39 3.27 / 2.93 2.71 2.88 | 3.42 2.79 2.95 / 3.31 3.03 2.77 / 2.87 2.34 2.33 | |
| 32x4 | 4.12 3.74 3.57 / 3.86 3.45 3.35 / 3.85 3.49 3.51 | 4.13 4.13 3.90 / 4.26 4.10 3.88 / 4.42 5.47 5.96 | 3.25 3.16 2.89 / 3.21 3.15 3.01 / 5.11 4.36 4.53 |
| 40x2 | 1.25 1.25 1.20 / 1.29 1.14 1.22 / 1.22 1.15 1.16 | 1.42 1.23 1.32 / 1.42 1.32 1.20 / 1.30 1.30 1.26 | |
| pauses | 1.29 1.24 1.23 / 1.35 1.23 1.28 / 1.23 1.28 1.14 | 1.29 1.29 1.27 / 1.33 1.42 1.31 / 1.30 1.34 1.24 | |
| stutter | 1.25 1.23 1.18 / 1.29 1.23 1.19 / 1.24 1.16 1.21 | 1.30 1.24 1.26 / 1.35 1.30 1.23 / 1.31 1.25 1.30 | |
| loss | 1.28 1.21 1.21 / 1.25 1.19 1.24 / 1.25 1.21 1.23 | 1.48 1.24 1.24 / 1.40 1.24 1.23 / 1.39 1.29 1.29 | |
| cuts | 1.36 1.19 1.36 / 1.36 1.20 1.23 / 1.37 1.17 1.20 | 1.61 1.25 1.24 / 1.53 1.34 1.28 / 1.58 1.29 1.31 | |
| a slow link | 2.30 1.80 1.71 / 2.24 1.71 1.84 / 2.23 1.83 1.65 | 2.24 1.86 1.83 / 2.18 1.91 1.84 / 2.26 1.92 1.85 | |
| slow cores, s | 1.80 1.24 1.02 0.96 / 1.22 0.99 1.02 1.03 / 1.36 0.99 1.00 0.98 | 1.56 1.19 1.07 1.17 / 1.58 1.51 1.38 1.14 / 1.23 1.06 0.99 0.92 | |
| [transposed writes](open-tables.md#figures), and even ones, s | 11.88 2.26 / 11.98 2.26 / 11.98 2.28 | 2.18 2.60 / 2.07 2.52 / 2.03 2.49 | |

### The mirror

```sh
WORKLOAD=calm cargo test --release -p coscatter-data --lib report_mirrored_host -- --ignored --nocapture    # or LINK=slow
```

Series B: the third and fourth step, in ns a write. 05218b91 ran in the mirror's first form, added to it as a patch. [The roofline](two-partitions.md#figures) was measured after each run. A storm's is 0.5 to 0.7 lower, since hot entries are not sent.

| | 05218b91 | now |
|---|---|---|
| calm | 39.8 44.1 / 33.2 33.8 / 37.5 34.4 | 21.8 24.9 / 18.5 18.9 / 28.0 29.6 |
| storm | 31.3 30.9 / 30.6 30.2 / 31.6 31.8 | 30.9 28.3 / 30.7 27.5 / 44.3 38.2 |
| storm on slow links | 43.2 43.8 / 45.1 39.8 / 58.7 44.4 | 35.9 35.6 / 34.8 34.0 / 38.6 46.2 |
| calm's roofline | 6.6 / 6.5 / 5.0 | 5.9 / 5.4 / 7.5 |

### The sweep

`bench/sweep.py --axes A --calls C`, once, in series B, on eight cores beside other jobs. The cases of hard traffic ran once there too. Each figure is the greatest ratio of two neighbouring times, and flagged ones are bold.

| | cells | share | repeats | binades | components | writes |
|---|--:|--:|--:|--:|--:|--:|
| scatter | 1.70 | **2.64**: 1,613 to 610 ns at 0.2% | 1.38 | 1.40 | 1.24 | 1.62 |
| pattern | 1.72 | 2.36 | 1.20 | 1.57 | 1.14 | 1.73 |
| accumulate | 1.52 | 2.09 | 1.38 | 1.28 | **2.06**: 27 to 56 ns at 2 | **2.14**: 21 to 45 ns at 4.2e6 |
| callback | 1.48 | 2.06 | 1.17 | 1.42 | 1.22 | 1.75 |
| gather | 1.51 | **3.00**: 946 to 315 ns at 0.2% | 1.29 | | 1.42 | 1.71 |
| read | 1.60 | 1.80 | 1.98 | | 1.26 | **stopped after 100 s, with no figures** |

### Steps, records, threads and languages

All of series C. 05218b91 ran the coastal model's earlier form, with halos and a store on disk, beside its own MPI runs.

```sh
REPEATS=1 bench/coast/race.py large 4x4 0 mpi disk bare exact
CORES="0 1 ..." bench/steps ./step SHAPE SIDE one:mpi one:in one:alone
CORES="0 1 ..." bench/steps ./records SHAPE 1e6 {mixed,grouped}:{mpi,in}    # and 666667 cast:{mpi,in}
COSCATTER_LINKS=fast COSCATTER_THREADS=4 RANK_PROGRAM=target/release/examples/thread_speed bench/throttled 2x1 0 calm 4e7 2e6
COSCATTER_DURABILITY=bare RANK_PROGRAM="./short 1000" bench/throttled 4x2 0
```

| coast, ms | MPI | disk | bare | `deposit` | MPI beside 05218b91 | 05218b91 |
|---|---|---|---|---|---|---|
| short 1x8 | 1.60, 1.34, 1.54 | 1.72, 1.40, 1.91 | 1.44, 1.72, 1.84 | | 1.47, 1.29, 1.31 | 12.3, 11.5, 10.1 |
| short 4x4 | 1.26, 1.33, 1.24 | 1.74, 1.66, 1.75 | 1.57, 1.61, 2.03 | | 1.50, 1.21, 1.41 | 14.8, 14.9, 12.8 |
| large 4x4 | 56.4, 44.7, 47.6 | 59.4, 54.6, 47.7 | 57.6, 49.9, 49.8 | 143, 136, 134 | 50.5, 48.7, 44.6 | 86.2, 93.8, 83.4 |

| a halo sum, µs (the slowest 1%) | MPI | in a step | alone |
|---|---|---|---|
| 1x8, 8^3 | 8.8 (16), 7.1 (13), 7.3 (14) | 54 (124), 45 (101), 44 (105) | 161 (337), 139 (315), 129 (282) |
| 1x8, 64^3 | 144 (334), 159 (257), 153 (288) | 394 (513), 318 (415), 267 (413) | 472 (641), 351 (510), 383 (596) |
| 4x2, 8^3 | 116 (246), 101 (254), 111 (228) | 155 (264), 148 (276), 152 (232) | 387 (608), 396 (621), 360 (606) |
| 4x2, 64^3 | 416 (606), 395 (625), 405 (607) | 446 (637), 489 (617), 488 (608) | 692 (935), 643 (891), 711 (1033) |
| 8x4, 8^3 | 341 (1270), 314 (730), 296 (668) | 380 (1248), 361 (886), 355 (549) | 794 (1277), 796 (3204), 744 (1161) |
| 8x4, 64^3 | 738 (1571), 779 (1744), 736 (1225) | 898 (1552), 947 (2158), 887 (1263) | 1307 (2304), 1379 (3915), 1227 (1540) |

| ms | 1x8: MPI | ours | 4x2: MPI | ours |
|---|---|---|---|---|
| exchange, mixed | 38, 43, 36 | 83, 88, 83 | 62, 77, 89 | 79, 106, 119 |
| grouped | 21, 25, 18 | 71, 83, 57 | 45, 59, 60 | 69, 86, 106 |
| broadcast | 7.3, 7.1, 7.4 | 25, 27, 28 | 101, 109, 107 | 39, 36, 47 |

| s | 1 thread | 4 | 8 | 4 ranks a host |
|---|---|---|---|---|
| calm | 0.90, 0.90, 0.96 | 0.39, 0.42, 0.35 | 0.27, 0.29, 0.29 | 0.23, 0.25, 0.21 |
| storm | 1.49, 1.52, 1.44 | 0.45, 0.45, 0.43 | 0.37, 0.37, 0.35 | |

The languages are `bench/short.c`, `.f90` and `.py`. For the large rounds their constants were 2e6 writes, half of them foreign, into 5e5 cells a rank, seven times.

| | C | Fortran | Python |
|---|---|---|---|
| 1,000 writes, µs | 488, 388, 466 | 621, 425, 483 | 601, 689, 708 |
| 05218b91 | 359, 341, 382 | 362, 306, 472 | 559, 439, 576 |
| 2e6 writes, ms | 60, 58, 60 | 55, 55, 52 | 68, 68, 87 |
| 05218b91 | 65, 50, 59 | 55, 67, 60 | 93, 49, 57 |

### The first version

`PROGRAM=BUILD bench/throttled 8x2 0 storm --writes 1e7 --cells 3.2e7 --steps 3`, in seconds. **0.3 is 2.9 times as fast as [54d83dd](first-version.md)**, or 1.9 in its worst run.

| 54d83dd | 05218b91 | now |
|---|---|---|
| 1.08 1.07 1.00 / 0.96 1.09 0.99 / 0.91 0.91 0.90 | 0.32 0.31 0.31 / 0.35 0.36 0.37 / 0.26 0.28 0.33 | 0.49 0.37 0.33 / 0.35 0.53 0.60 / 0.28 0.30 0.33 |

### Profiles

`perf record -e cpu-clock` round the jobs above, once each in series C. The figures are ns a write on the engines' threads, first steps included. 32x4 is stored, and the rest bare. The vector loops are inlined into one symbol.

| | a step, s | all | kernel | vector loops | reading | adding | turns and waiting |
|---|--:|--:|--:|--:|--:|--:|--:|
| 8x4 storm | 0.26 | 52.7 | 13.2 | 11.1 | 1.8 | 5.4 | 6.6 |
| 05218b91 | 0.25 | 53.3 | 14.2 | 9.0 | 1.6 | 5.8 | 8.0 |
| 8x4 calm | 0.27 | 59.7 | 18.6 | 8.5 | 1.8 | 6.0 | 7.9 |
| 8x4 mesh | 0.064 | 14.6 | 2.4 | 5.3, and 2.3 to split | | | 1.6 |
| 4x8 storm | 1.69 | 41.1 | 3.1 | 12.0 | 12.5 | 5.0 | 2.0 |
| 32x4, spoilt: 23 ns clear pages | 10.7; 6.6 | 95.1 | 40.2 | 23.5 | 6.3 | 9.4 | |
| with `COSCATTER_LINKS=slow` | 7.0; 6.5 | 74.5 | 16.9 | 24.4 | 7.1 | 9.9 | |
| 05218b91 | 6.7; 5.9 | 71.9 | 18.5 | 21.9 | 5.4 | 10.7 | |
