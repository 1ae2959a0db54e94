# The figures of 0.2

How fast release 0.2 is on one machine, against its bars and against 0.1 (152685a9, built with its own profile).
**Of the bars in the next four tables, 6 are met, 15 are missed and 38 were not measured.** No checked cell was wrong.
[Real machines](real-machines.md) and [lost machines](lost-machines.md) have their own pages.

## Method

The machine had 32 virtual AMD EPYC cores without AVX-512, and ran nothing else. Stores were in memory. A figure is the median of the runs in its brackets, which are in the order run.
No run was spoilt: in each, the virtual cores waited at most 8.2 s in all for real ones. The longest wait was in the model's worst first step. [The record](results/one-machine-0.2.txt) has every time and every wait.

In a race, both versions and their rivals take shuffled turns in one job: `BUILDS=old=PREFIX bench/bars.py GROUP`, with 0.1 installed in `PREFIX`.
0.2 writes into the caller's array, and 0.1's block is copied there. A large round has only the two rivals that `bars.py` names.

**Time ran out after 16 minutes of runs.** So `mesh` ran only twice, and 0.1's model and cost of a write only once, between the first two runs of 0.2. The last section has three more runs of 0.1's model, and earlier figures for one gather and for halos.

## The main job

| figure | bar | verdict | 0.2 | 0.1 | commit |
|---|--:|---|---|---|---|
| the model's storm over the floor, first step | ≤ 1.15 | **missed** | 1.23 (1.31, 1.23, 1.20) | 1.44 (1.44) | 550b423b |
| second step | ≤ 1.08 | **missed** | 1.29 (1.27, 1.31, 1.29) | 1.30 (1.30) | 550b423b |
| a write's user time over the trial's | ≤ 1.5 | **missed** | 1.77 (1.83, 1.77, 1.75) | 3.99 (3.99) | 550b423b |
| a write's user time, ns |  |  | 29 (29, 30, 28) | 64 (64) | 550b423b |
| MB sent | ≤ 1620 | met | 1607 (1607, 1607, 1607) | 1608 (1608) | 550b423b |
| packets a MB | ≤ 50 | not measured |  |  |  |
| the model's wide-shore, later steps | ≤ 1.12 | not measured |  |  |  |
| the model's zipf, later steps | ≤ 1.3 | not measured |  |  |  |
| the model's graph, later steps | ≤ 1.3 | not measured |  |  |  |

```sh
COSCATTER_BUDGET=64MiB bench/throttled 250x1 25 storm --writes 1e7 --cells 6.1e7 --warmup 0 --steps 2
COSCATTER_SIMD=avx2 cargo test --release -p coscatter-data --lib report_cost_of_a_write -- --ignored --nocapture
```

**The model's second step is no faster than 0.1's.** The mean rank exchanges for 3 s less, over both steps, but spends 1.2 to 1.5 s in committing, against 0.19 s. That includes its wait for the last host.

The first command is `bench/model storm` without its plot. The trial is a C program outside this repository, which does one host's work with no plan, commit or faults.

## Large rounds on fast links

The bare storm met its bar in the earlier runs, at 2.76, and now misses it. It took 200 to 248 ms, against 200 in the one unspoilt earlier run, and MPI took 499 to 525 against 578. Those were different machines, and the two builds were not raced, so a loss of ours is not ruled out.

Times as fast as the best MPI:

| figure | bar | verdict | 0.2 | 0.1 | commit |
|---|--:|---|---|---|---|
| `8x4 0 calm 5e6 3.2e7`, bare | ≥ 2.5 | **missed** | 1.51 (1.26, 1.51, 1.60) | 1.20 (1.20, 1.29, 1.17) | 550b423b |
| `8x4 0 calm 5e6 3.2e7`, stored | ≥ 2 | **missed** | 1.21 (1.21, 1.28, 1.18) | 1.03 (0.79, 1.03, 1.16) | 550b423b |
| `8x4 0 storm 5e6 3.2e7`, bare | ≥ 2.5 | **missed** | 2.14 (2.14, 2.56, 2.11) | 1.71 (1.54, 1.73, 1.71) | 550b423b |
| `8x4 0 storm 5e6 3.2e7`, stored | ≥ 2 | **missed** | 1.52 (1.37, 1.83, 1.52) | 1.33 (1.05, 1.46, 1.33) | 550b423b |
| `8x4 0 zipf 5e6 3.2e7`, bare | ≥ 2.5 | **missed** | 2.08 (2.08, 1.96, 2.17) | 1.72 (1.73, 1.51, 1.72) | 550b423b |
| `8x4 0 zipf 5e6 3.2e7`, stored | ≥ 2 | **missed** | 1.76 (1.76, 1.83, 1.67) | 1.51 (1.58, 1.51, 1.36) | 550b423b |
| `8x4 0 wide-values 5e6 3.2e7`, bare | ≥ 1.3 | not measured |  |  |  |
| `8x4 0 unequal 5e6 3.2e7`, bare | ≥ 2 | not measured |  |  |  |
| `8x4 0 stencil 5e6 3.2e7`, bare | ≥ 2 | not measured |  |  |  |
| `8x4 0 ordered 5e6 3.2e7`, bare | ≥ 2 | not measured |  |  |  |
| `8x4 0 islands 5e6 3.2e7`, bare | ≥ 2 | not measured |  |  |  |
| `8x4 0 wide-shore 5e6 3.2e7`, bare | ≥ 2 | not measured |  |  |  |
| `8x4 0 surge 5e6 3.2e7`, bare | ≥ 2 | not measured |  |  |  |
| `8x4 0 graph 5e6 3.2e7`, bare | ≥ 2 | not measured |  |  |  |
| gather of `8x4 0 calm 5e6 3.2e7`, bare | ≥ 1.3 | not measured |  |  |  |
| gather of `8x4 0 storm 5e6 3.2e7`, bare | ≥ 2 | not measured |  |  |  |
| gather of `8x4 0 zipf 5e6 3.2e7`, bare | ≥ 2 | not measured |  |  |  |

## Short rounds and local writes

Our time over the best MPI's. For patterns it is over PETSc's, and for `bench/local.c` over a plain loop's.

| figure | bar | verdict | 0.2 | 0.1 | commit |
|---|--:|---|---|---|---|
| `8x2 0 halo 1e3 5e4`, bare | ≤ 1.25 | **missed** | 3.17 (3.17, 3.03, 3.38) | 3.67 (3.67, 3.59, 3.88) | 550b423b |
| `8x2 0 halo 1e3 5e4`, stored | ≤ 2 | **missed** | 4.53 (4.53, 4.48, 5.00) | 5.60 (5.60, 5.45, 5.96) | 550b423b |
| `8x2 0 storm 1e3 5e4`, bare | ≤ 1.25 | **missed** | 1.98 (1.94, 2.02, 1.98) | 2.38 (2.33, 2.38, 2.40) | 550b423b |
| `8x2 0 storm 1e3 5e4`, stored | ≤ 2 | **missed** | 2.83 (2.77, 2.83, 2.87) | 3.40 (3.31, 3.48, 3.40) | 550b423b |
| `1x32 0 storm 1e3 5e4`, bare | ≤ 1.25 | not measured |  |  |  |
| slowest 1% of `8x2 0 halo 1e3 5e4`, bare | ≤ 2 | met | 0.99 (1.09, 0.87, 0.99) | 1.01 (0.88, 1.10, 1.01) | 550b423b |
| slowest 1% of `8x2 0 halo 1e3 5e4`, stored | ≤ 2 | met | 0.89 (0.89, 1.08, 0.82) | 1.01 (1.01, 0.99, 1.07) | 550b423b |
| slowest 1% of `8x2 0 storm 1e3 5e4`, bare | ≤ 2 | met | 0.70 (0.69, 0.70, 1.01) | 0.98 (1.08, 0.98, 0.96) | 550b423b |
| slowest 1% of `8x2 0 storm 1e3 5e4`, stored | ≤ 2 | met | 1.21 (0.76, 1.21, 1.24) | 1.01 (1.01, 0.91, 1.29) | 550b423b |
| slowest 1% of `1x32 0 storm 1e3 5e4`, bare | ≤ 2 | not measured |  |  |  |
| slowest 1% of `1x32 0 storm 1e3 5e4`, stored | ≤ 2 | not measured |  |  |  |
| `8x2 0 halo 1e5 5e6`, bare | ≤ 1.6 | **missed** | 2.50 (2.24, 2.63, 2.50) | 4.75 (4.27, 5.23, 4.75) | 550b423b |
| `8x2 0 halo 1e5 5e6`, stored |  |  | 4.30 (4.07, 4.70, 4.30) | 10.52 (8.82, 12.10, 10.52) | 550b423b |
| `8x2 0 storm 1e5 5e6`, bare | ≤ 1.6 | met | 1.39 (1.39, 1.39, 1.44) | 3.78 (3.31, 3.94, 3.78) | 550b423b |
| `8x2 0 storm 1e5 5e6`, stored |  |  | 1.91 (2.08, 1.81, 1.91) | 5.38 (5.13, 5.38, 5.58) | 550b423b |
| `8x4 0 mesh 5e6 3.2e7`, bare | ≤ 1.5 | **missed** | 2.01 (2.05, 1.97) | 2.59 (2.73, 2.44) | 550b423b |
| `8x4 0 mesh 5e6 3.2e7`, stored |  |  | 2.90 (3.01, 2.80) | 3.34 (3.54, 3.14) | 550b423b |
| `8x4 0 unstructured 5e6 3.2e7`, bare | ≤ 1.8 | not measured |  |  |  |
| pattern of `4x2 0 mesh 1e5 8e5`, bare | ≤ 1.25 | not measured |  |  |  |
| pattern of `8x4 0 graph 5e6 3.2e7`, bare | ≤ 1.25 | not measured |  |  |  |
| `local 4e6 64`, random, 1 component | ≤ 2.5 | not measured |  |  |  |
| `local 4e6 64`, random, 2 components | ≤ 2.5 | not measured |  |  |  |
| `local 4e6 64`, random, 3 components | ≤ 2.5 | not measured |  |  |  |
| `local 4e6 64`, random, 4 components | ≤ 2.5 | not measured |  |  |  |
| `local 4e6 64`, sorted, 1 component | ≤ 2.5 | not measured |  |  |  |
| `local 4e6 64`, sorted, 2 components | ≤ 2.5 | not measured |  |  |  |
| `local 4e6 64`, sorted, 3 components | ≤ 2.5 | not measured |  |  |  |
| `local 4e6 64`, sorted, 4 components | ≤ 2.5 | not measured |  |  |  |

## Halos and accumulations

Bare, by `bench/halo.c`. Our time over PETSc's for ghost cells, and over a plain `MPI_Isend` exchange's for shared nodes. PETSc also passes over the inside of each box. 0.1 has none of these calls.

| figure | bar | verdict | 0.2 | 0.1 | commit |
|---|--:|---|---|---|---|
| `ghosts 64 1 3 60` on 1x8, sum | ≤ 1.25 | not measured |  |  |  |
| `ghosts 64 2 3 60` on 1x8, sum | ≤ 1.25 | not measured |  |  |  |
| `shared 30 1000` on 1x8 | ≤ 1.5 | not measured |  |  |  |
| `ghosts 64 1 3 60` on 4x2, sum | ≤ 1.25 | not measured |  |  |  |
| `ghosts 64 2 3 60` on 4x2, sum | ≤ 1.25 | not measured |  |  |  |
| `shared 30 1000` on 4x2 | ≤ 1.5 | not measured |  |  |  |
| `accumulate` over one scatter, `4x2 0 calm 5e6 8e6 5` | ≤ 1.3 | not measured |  |  |  |
| `accumulate` over one scatter, `4x2 0 storm 5e6 8e6 5` | ≤ 1.3 | not measured |  |  |  |
| `accumulate` over one scatter, `4x2 0 mesh 5e6 8e6 5` | ≤ 1.3 | not measured |  |  |  |

## Bars that these runs leave out

- Messages, connections, bytes and the busiest merger at 1,024 and 2,048 hosts. [Earlier counts](gateways-and-laps.md) were not repeated.
- A tiny round on 80 hosts with 10 ms a hop, whose bar is 80 ms. [It takes ten hops](counts-beside-entries.md), so it cannot meet that.
- [Short rounds](short-rounds.md) and [the calls](calls-against-their-bars.md) have figures from a busy machine for several rows that were not measured here.
- Hashed keys, threads, `read` of one remote cell, and calls from Fortran and Python.

## Stores on disk and in memory

These are from the first data path, and were not repeated. For 16 ranks of one machine with 1e7 writes each, a stored step took 1.03 to 1.36 times as long as a bare one in memory, over [twelve runs](../bench/results/fast-links) of calm, storm and halo.
On that machine's disk it took 1.6 to 2 times as long, and another machine's disk was worse. Those outputs were not kept.
In a world of one, a tiny round took 80 µs bare, and [740 µs on a virtual disk](store.md). All of [bench/results](../bench/results) had stores in memory, and all runs on real machines had them on disk.

## Earlier runs, at d3cb3d83

The machines had 32 virtual AMD EPYC cores without AVX-512, and ran nothing else. No checked cell was wrong. A figure is the median of the runs in its brackets, and misses are bold.
† marks a spoilt run, in which the virtual cores waited 49 to 625 s in all for real ones, against 1 to 9 s in the others. The times are kept, of [the model](results/one-machine-d3cb3d83-model.txt) and [the races](results/one-machine-d3cb3d83-races.txt).

### Tidewater's step

| figure | bar | d3cb3d83 | 0.1 |
|---|--:|---|---|
| [the scale model](../bench/README.md#the-scale-model)'s storm over the floor: first step | ≤ 1.15 | **1.21** (1.20, 1.22) | 1.43 (1.65†, 1.43, 1.42) |
| second step | ≤ 1.08 | **1.29** (1.30, 1.28) | 1.31 (1.31†, 1.32, 1.28) |

The two versions ran in turn, d3cb3d83 only twice. **The second step is no faster than 0.1's.** The mean rank spends 1.2 s of a step in committing, against 0.16 s in 0.1.

```sh
COSCATTER_BUDGET=64MiB bench/throttled 250x1 25 storm --writes 1e7 --cells 6.1e7 --warmup 0 --steps 2
```

### Scatters on fast links

Both versions and their rivals take shuffled turns in one job. The races are from `BUILDS=old=PREFIX bench/bars.py large short tasks`, where 0.1 is installed in `PREFIX`.
d3cb3d83 writes into the caller's array, and 0.1's block is copied there. A large round has only two rivals, which `bars.py` names.

Large rounds, **times as fast** as the best MPI:

| `bench/run` | | bar | d3cb3d83 | 0.1 |
|---|---|--:|---|---|
| `8x4 0 calm 5e6 3.2e7` | bare | ≥ 2.5 | **1.25** (1.25†, 1.19†, 1.37) | 1.10 (1.06†, 1.11†, 1.10) |
| | stored | ≥ 2 | **1.07** (0.97†, 1.07†, 1.08) | 0.80 (0.70†, 0.80†, 0.90) |
| `8x4 0 storm 5e6 3.2e7` | bare | ≥ 2.5 | 2.76 (1.97†, 2.76†, 2.89) | 1.81 (1.60†, 2.11†, 1.81) |
| | stored | ≥ 2 | **1.52** (1.46†, 1.52†, 2.14) | 1.42 (1.42†, 1.33†, 1.60) |

Short rounds and local writes, **our time over** the best MPI's:

| `bench/run` | | bar | d3cb3d83 | 0.1 |
|---|---|--:|---|---|
| `8x2 0 halo 1e3 5e4` | bare | ≤ 1.25 | **3.35** (3.38, 3.32) | 3.98 (4.04, 3.92) |
| | stored | ≤ 2 | **5.08** (5.12, 5.04) | 6.10 (6.17, 6.04) |
| `8x2 0 storm 1e3 5e4` | bare | ≤ 1.25 | **2.05** (2.04, 2.07) | 2.41 (2.45, 2.38) |
| | stored | ≤ 2 | **2.87** (2.87, 2.87) | 3.45 (3.47, 3.42) |
| `8x2 0 halo 1e5 5e6` | bare | ≤ 1.6 | **2.39** (2.05†, 2.39, 2.73) | 4.58 (3.03†, 4.58, 5.30) |
| | stored | | 4.18 (3.91†, 4.18, 4.80) | 9.90 (7.26†, 9.90, 10.48) |
| `8x2 0 storm 1e5 5e6` | bare | ≤ 1.6 | 1.28 (1.26†, 1.36, 1.28) | 3.75 (2.54†, 3.75, 3.80) |
| | stored | | 1.81 (1.90†, 1.81, 1.79) | 5.23 (3.60†, 5.56, 5.23) |
| `8x4 0 mesh 5e6 3.2e7` | bare | ≤ 1.5 | **2.30** (2.41†, 2.04, 2.30) | 2.62 (2.62†, 2.54, 2.84) |
| | stored | | 2.83 (2.83†, 2.80, 3.57) | 3.46 (3.35†, 3.46, 4.02) |

The slowest 1% of the rounds of 1,000 writes took 5 to 11 ms, and the best MPI's 7 to 10. The bar of twice MPI's was met in both runs.

### Gathers and patterns

| `bench/run` | | bar | d3cb3d83 | 0.1 |
|---|---|--:|---|---|
| `8x4 0 calm 5e6 3.2e7` | bare gather, times as fast as the best MPI | ≥ 1.3 | **0.90** (0.90†, 0.89, 0.91) | 0.51 (0.46†, 0.52, 0.51) |

### Halos

Bare, **our time over** PETSc's for ghost cells, and over a plain `MPI_Isend` exchange's for shared nodes. PETSc also passes over the inside of each box. 0.1 has no halos.

| [`bench/halo.c`](../bench/halo.c) | hosts x ranks | bar | sum | fill |
|---|---|--:|---|---|
| `ghosts 64 1 3 60` | 1x8 | ≤ 1.25 | 0.61 (0.61†, 0.60, 0.61) | 0.78 (0.80†, 0.78, 0.76) |
| `ghosts 64 1 3 60` | 4x2 | ≤ 1.25 | 0.75 (0.78†, 0.75, 0.75) | 0.91 (0.79†, 0.91, 0.92) |
| `ghosts 64 2 3 60` | 1x8 | ≤ 1.25 | 0.84 (0.99†, 0.84, 0.84) | 1.07 (1.08†, 1.07, 1.00) |
| `ghosts 64 2 3 60` | 4x2 | ≤ 1.25 | 1.10 (1.21†, 1.10, 1.05) | 1.17 (1.16†, 1.17, 1.19) |
| `shared 30 1000` | 1x8 | ≤ 1.5 | **5.31** (5.20†, 5.74, 5.31) | |
| `shared 30 1000` | 4x2 | ≤ 1.5 | **3.64** (3.71†, 3.44, 3.64) | |

### Not measured

- The cost of a write, alone and against a trial in C, and a host's bytes and messages at Tidewater's size.
- The scale model's other workloads and later steps, throttled races against MPI, and packets a MB.
- `zipf`, `unequal`, `wide-values`, `stencil`, `unstructured`, tiny rounds on `1x32`, and the workloads of `bench/bars.py other`.
- Gathers of storm and zipf, `read`, the patterns of mesh and graph, and accumulations.
- Local writes against a plain loop, tiny rounds over slow hops, and calls from Fortran and Python.

Our limits on time cut off every race of `zipf` and `unequal` after 40 s, where storm's took 32 to 40 s. They also cut off every race of `wide-values`, after 14 to 28 s, and the spoilt run of 1,000 writes.
[The figures of 0.1](figures-of-0.1.md) cover more workloads.
