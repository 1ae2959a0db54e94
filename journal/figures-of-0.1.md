# The figures of 0.1

What the manual said of one machine at release 0.1, with the bars of that time. Stores were in memory. [Today's figures](../docs/performance.md#on-one-machine) replace these.

The figures for throttled links are from before bulk was paced to keep their queues short. [What that cost](bug-43-news-behind-bulk.md#costs) was measured only in small jobs.

## On one machine

**coscatter beat our best MPI code in every large round of scattered writes on fast links, but often by less than we set out to. It loses on small rounds, and on mostly local writes.**

The latest figures come first: three runs each, on 32 virtual AMD cores without AVX-512, with misses in bold. No cell was wrong.

| run | commit | figure | bar | each run |
|---|---|---|--:|---|
| `8x4 0 calm 5e6 3.2e7` | f96abfc | bare, times as fast as best MPI | ≥ 1.8 | **1.51**, **1.59**, **1.56** |
| | 724b236 | bare, over 4922cfc's time | ≤ 1 | **1.07**, **1.04**, **1.05** |
| `8x4 0 stencil 5e6 3.2e7` | 724b236 | bare, times as fast as best MPI | ≥ 1.8 | **1.39**, **1.46**, **1.43** |
| | | bare, over 4922cfc's time | ≤ 1 | 0.98, 0.94, **1.03** |
| `8x4 0 mesh 5e6 3.2e7` | 724b236 | bare, times as fast as mpi-local | ≥ 0.8 | **0.56**, **0.68**, **0.62** |
| | | bare, over 4922cfc's time | ≤ 1 | 0.71, 0.67, 0.72 |
| `8x4 0 unstructured 5e6 3.2e7` | 724b236 | bare, times as fast as mpi-local | | 0.47, 0.60, 0.62 |
| | | bare, over 4922cfc's time | ≤ 1 | 0.86, 0.87, 0.70 |
| `8x2 0 storm 1e3 5e4` | 37281cd | bare, over best MPI's time | ≤ 1.5 | **2.2**, **2.1**, **2.0** |
| | 724b236 | bare, over 4922cfc's time | | 1.07, 1.08, 1.06 |
| `1x32 0 storm 1e3 5e4` | 37281cd | bare, over best MPI's time | ≤ 2.5 | **4.6**, **4.5**, **4.4** |
| | 724b236 | bare, over 4922cfc's time | | 1.18, 1.12, 1.15 |
| `64x4 100 storm 4e5 2e7` | f96abfc | stored, over the floor | ≤ 1.18 | **1.21**, **1.21**, **1.21** |
| | 41f47f9 | the same, by `bench/throttled` | ≤ 1.18 | 1.18, 1.15, 1.14 |
| `64x4 100 zipf 4e5 2e7` | f96abfc | stored, over the floor | ≤ 1.3 | **1.88**, **1.51**, **1.88** |
| | 41f47f9 | the same, by `bench/throttled` | ≤ 1.3 | **1.38**, **1.36**, **1.45** |
| `bench/model storm`, with AVX-512 | 9d02b93 | first step, over the floor | ≤ 1.25 | 1.20, 1.21, 1.21 |
| | | second step | ≤ 1.12 | 1.11, 1.11, 1.12 |
| | | third step | ≤ 1.12 | 1.08, 1.09, 1.09 |
| | | resends in a step (the first of these runs is of 0cc2dc1) | 0 | **77 to 234** |
| `bench/model graph`, with AVX-512 | 9d02b93 | second step, over the floor | ≤ 1.4 | 1.31, one run |
| `bench/model wide-shore`, with AVX-512 | 9d02b93 | second step, over the floor | ≤ 1.15 | **1.23**, one run |
| `bench/model storm` | ca669bd | second step, over the floor | ≤ 1.12 | **1.49**, **1.25**, **1.23** |
| | | third step | ≤ 1.12 | **1.24**, **1.18**, **1.22** |
| `bench/model zipf` | ca669bd | second step, over the floor | ≤ 1.3 | **1.94**, **1.91**, **2.00** |
| `bench/model graph` | ca669bd | second step, over the floor | ≤ 1.4 | **1.77**, **1.76**, **1.77** |

The rivals were only mpi-direct and mpi-local in the large rounds, but for the second run of stencil, which had all five. They were mpi-direct and mpi-host in the small ones. The `64x4` rows are medians of three steps.
Their two commits ran under different programs and not side by side, so we do not know whether the code made zipf slower.
`8x4 0 storm` has no figure: all six runs were cut off by our limit of 30 or 35 s. The model [was faster on another machine](level-in-time.md).

### Gathers and patterns

**On slow links both are several times as fast as their rivals. On fast links a gather wins where cells are hot, and loses to plain MPI on even reads. `read` loses unless most cells are local.**

Three runs each of `TASK=... bench/run` at f96abfc, on 32 virtual AMD cores without AVX-512 that ran nothing else. Misses are bold, and no value was wrong.

| task | run | figure | bar | each run |
|---|---|---|--:|---|
| gather | `64x4 100 storm 4e5 2e7` | stored, over the floor | ≤ 1.4 | **2.25**, **1.44**, **1.52** |
| | | stored, times as fast as the best rival (mpi-combine) | ≥ 2 | 3.75, 4.80, 5.62 |
| gather | `8x4 0 calm 5e6 3.2e7` | bare, times as fast as the best rival (mpi-direct) | ≥ 1.3 | **0.94**, **0.93**, **0.91** |
| | | `read`, times as fast as mpi-direct | ≥ 1 | **0.74**, **0.71**, **0.72** |
| gather | `8x4 0 storm 5e6 3.2e7` | bare, times as fast as the best rival (mpi-direct) | ≥ 1.3 | 1.56, 1.52, 1.49 |
| | | `read`, times as fast as mpi-direct | ≥ 1 | **0.92**, **0.84**, **0.94** |
| gather | `8x4 0 zipf 5e6 3.2e7` | bare, times as fast as the best rival (mpi-combine) | ≥ 1.3 | 2.03, 1.80, 1.87 |
| | | `read`, times as fast as mpi-direct | ≥ 1 | **0.94**, **0.87**, **0.85** |
| gather | `8x4 0 halo 5e6 3.2e7` | bare, times as fast as the best rival (mpi-direct) | ≥ 1.3 | **1.08**, **1.06**, **1.20** |
| | | `read`, times as fast as mpi-direct | ≥ 1 | 1.06, 1.07, 1.18 |
| pattern | `8x4 0 calm 5e6 3.2e7` | bare, times as fast as PETSc | ≥ 1 | 1.37, 1.96, 1.84 |
| pattern | `8x4 0 graph 5e6 3.2e7` | bare, times as fast as PETSc | ≥ 1 | **0.81**, **0.85**, **0.92** |
| pattern | `8x4 0 halo 5e6 3.2e7` | bare, times as fast as PETSc | ≥ 1 | 1.24, 1.59, 1.41 |
| pattern | `64x4 100 graph 4e5 2e7` | stored, times as fast as PETSc | ≥ 2 | 6.3, 13.1, 15.2 |

- A figure comes from the median of three steps at `8x4`, and from only two steps at `64x4`.
- A gather's rivals were mpi-direct, mpi-combine and petsc. At `64x4` mpi-direct was left out, since its scatter takes 30 s a step there.
- [Crowding](../bench/README.md#what-the-race-does-not-show) slows the rivals at `64x4`, but not their bytes. The busiest link carried 9 MB for our gather and 43 to 51 for mpi-combine's; 8 MB for our pattern and 60 for PETSc's.
- The virtual cores waited longest for real ones during the first runs of the `64x4` gather and of the patterns: 45 s in all, against 2 and 11.

### Scatters at older commits

The machines were virtual, with 32 AMD EPYC cores, and ran nothing else. All runs had the default settings and their **stores in memory**, and none had a wrong cell.
[bench/README.md](../bench/README.md) explains the race and the floor; [the journal](first-path-races.md) has the first data path's figures.

- A run's figure is the median of its steps: 7 for large rounds on unthrottled links, 3 or 5 on throttled ones, and 20 to 200 for small rounds. With 100 steps or fewer, p99 is the worst step.
- Ratios are taken within a run, and misses are bold. A bar is judged by the median of three runs. **Many rows have only one run**, and runs differ by 10 to 20%, so a near result there settles nothing.
- The first four `8x4 0` workloads ran at [4991166](../bench/results/4991166/races.txt), three times in a row. Their first run had mpi-local, mpi-direct, mpi-combine and mpi-host, and the others its fastest one or two.
- The rest ran at [24b33ad](../bench/results/24b33ad/races.txt). Its `8x2` and `1x32` small rounds had all four rivals. **Its large rounds on unthrottled links had only two**, which the output names.
  Where another would have won, as mpi-combine does on zipf, the ratio flatters us.
- In the second and third runs of the `64x4` rows, other virtual machines took about a sixth of the processor time. That slowed both sides.

| `bench/run` | figure | bar | each run | |
|---|---|--:|---|---|
| `8x4 0 calm 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 2 | **1.58**, **1.55**, **1.58** | **missed** |
|  | stored, times as fast as best MPI | ≥ 1.5 | **1.07**, **1.16**, **1.19** | **missed** |
| `8x4 0 storm 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 2 | 2.21, 2.35, 2.55 | met |
|  | stored, times as fast as best MPI | ≥ 1.5 | 1.82, 2.01, 2.00 | met |
| `8x4 0 zipf 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 2 | 2.42, 2.57, 2.23 | met |
|  | stored, times as fast as best MPI | ≥ 1.5 | 2.18, 2.31, 2.00 | met |
| `8x4 0 stencil 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 2 | **1.45**, **1.38**, **1.67** | **missed** |
|  | stored, times as fast as best MPI | ≥ 1.5 | **1.20**, **1.08**, **1.15** | **missed** |
| `8x4 0 islands 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 2 | **1.70** | **missed**, one run |
|  | stored, times as fast as best MPI | ≥ 1.5 | **1.32** | **missed**, one run |
| `8x4 0 wide-shore 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 2 | **1.79** | **missed**, one run |
|  | stored, times as fast as best MPI | ≥ 1.5 | 1.55 | met, one run |
| `8x4 0 surge 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 2 | 2.66 | met, one run |
|  | stored, times as fast as best MPI | ≥ 1.5 | 2.00 | met, one run |
| `8x4 0 unequal 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 2 | **1.40** | **missed**, one run |
|  | stored, times as fast as best MPI | ≥ 1.5 | **1.29** | **missed**, one run |
| `8x4 0 graph 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 2 | **1.81** | **missed**, one run |
|  | stored, times as fast as best MPI | ≥ 1.5 | 1.73 | met, one run |
| `8x4 0 ordered 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 1.5 | **1.41** | **missed**, one run |
|  | stored, times as fast as best MPI | ≥ 1 | 1.03 | met, one run |
| `8x4 0 halo 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 1.5 | 1.68 | met, one run |
|  | stored, times as fast as best MPI | ≥ 1 | 1.21 | met, one run |
| `8x4 0 wide-values 5e6 3.2e7` | bare, times as fast as best MPI | ≥ 1 | 1.32 | met, one run |
|  | stored, times as fast as best MPI |  | 1.12 |  |
| `1x32 0 calm 1e7 3.2e7` | bare, times as fast as best MPI | ≥ 2.5 | 2.67 | met, one run |
| `8x4 1000 storm 5e6 3.2e7` | stored, over 6707c7e's time | ≤ 1 | 0.94 | met, one run |
| `8x4 10000 storm 5e6 3.2e7` | stored, over 6707c7e's time | ≤ 1 | 0.62 | met, one run |
| `64x4 100 calm 4e5 2e7` | stored, over the floor | ≤ 1.15 | 1.08 | met, one run |
| `64x4 100 storm 4e5 2e7` | stored, over the floor | ≤ 1.2 | **1.22**, **1.30**, **1.25** | **missed** |
|  | link skew | ≤ 1.1 | 1.02, 1.02, 1.02 | met |
|  | worst step over the median | ≤ 1.2 | 1.03, 1.06, 1.04 | met |
| `64x4 100 zipf 4e5 2e7` | stored, over the floor | ≤ 1.3 | **1.34**, **1.44** | **missed**, two runs |
| `64x4 100 stencil 4e5 2e7` | stored, over the floor | ≤ 1.45 | 1.11 | met, one run |
| `64x4 100 islands 4e5 2e7` | stored, over the floor | ≤ 1.45 | 1.33 | met, one run |
| `64x4 100 wide-shore 4e5 2e7` | stored, over the floor | ≤ 1.45 | 1.21 | met, one run |
| `64x4 100 surge 4e5 2e7` | stored, over the floor | ≤ 1.45 | **1.67** | **missed**, one run |
| `64x4 100 unequal 4e5 2e7` | stored, over the floor | ≤ 1.45 | 1.08 | met, one run |
| `64x4 100 graph 4e5 2e7` | stored, over the floor | ≤ 1.45 | **1.49** | **missed**, one run |
| `64x4 100 ordered 4e5 2e7` | stored, over the floor | ≤ 1.45 | 1.07 | met, one run |
| `64x4 100 halo 4e5 2e7` | stored, over the floor | ≤ 1.25 | **1.41**, **1.73**, **1.71** | **missed** |
|  | bare, over mpi-local's time | ≤ 1.25 | **2.23**, **1.60**, **2.17** | **missed** |
| `64x4 100 wide-values 4e5 2e7` | stored, over the floor | ≤ 1.45 | **1.46** | **missed**, one run |
| `8x2 0 storm 1e5 5e6` | bare, over best MPI's time | ≤ 1 | **2.48**, **2.14**, **2.08** | **missed** |
|  | bare, p99 in ms |  | 38.19, 27.13, 19.13 |  |
|  | stored, over best MPI's time |  | 3.13, 2.39, 2.81 |  |
|  | stored, p99 in ms |  | 45.26, 28.84, 28.61 |  |
| `8x2 0 storm 1e3 5e4` | bare, over best MPI's time | ≤ 1.5 | **1.86**, **1.86**, **1.86** | **missed** |
|  | bare, p99 in ms |  | 5.03, 4.31, 5.15 |  |
|  | stored, over best MPI's time | ≤ 2.5 | 2.30, 2.32, 2.41 | met |
|  | stored, p99 in ms |  | 6.44, 7.46, 11.72 |  |
|  | coscatter-vast, over stored's time |  | 3.39, 3.42, 3.32 |  |
|  | coscatter-vast-bare, over bare's time |  | 3.04, 2.99, 3.09 |  |
| `1x32 0 storm 1e3 5e4` | bare, over best MPI's time | ≤ 2.5 | **4.09**, **4.10**, **4.29** | **missed** |
|  | bare, p99 in ms |  | 10.78, 2.87, 5.96 |  |
|  | stored, over best MPI's time |  | 5.26, 5.43, 5.52 |  |
|  | stored, p99 in ms |  | 10.31, 9.41, 2.46 |  |
| `64x4 0 halo 1e3 5e5` | bare, over mpi-local's time | ≤ 2 | 1.63, 1.46, 0.93 | met |
|  | bare, p99 in ms |  | 19.23, 40.16, 38.94 |  |
|  | stored, over mpi-local's time |  | 2.39, 1.42, 0.93 |  |
|  | stored, p99 in ms |  | 86.79, 105.19, 83.63 |  |

**Not measured in this series:** `1x32 0 storm 1e7 3.2e7`.
