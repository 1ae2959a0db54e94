# Build times, and the order of the checks

A release has since gone back to fat LTO: see [code-in-the-bound](code-in-the-bound.md).

**Decision.** A release is compiled at level 3 throughout and linked with thin LTO, and the memory bound grows by 5 MiB for its code.
`cargo xtask test` builds first, then runs the steps that have timeouts one after another, each with its tests side by side, and gives idle cores to the simulator.

| release profile | library and command, s | whole workspace, s | code of the C library, MB | a write from C, ns |
|---|--:|--:|--:|--:|
| fat LTO; the core at level 3, the rest for size (before) | 135 | 129, 136 | 6.8 | 14.2, 15.3, 14.5 |
| fat LTO, level 3 (b51d669e) | 141 | | 8.5 | 8.7, 9.7, 10.0 |
| **thin LTO, level 3** | 45, 49 | 70, 71 | 9.9 | 8.7, 8.6, 9.1 |
| the same without line tables | | 14% less | the same | not timed |

The aims were 60 s for a clean release build, 60 s for a crate's tests after an edit, and 12 minutes for `.ci/run`, all on 32 cores.
What `cargo xtask install` builds meets the first. **The whole workspace does not**, and nor do the tests of the larger crates meet the second.

## The problem

A release build took 172 s, of which 131 were fat LTO links on one core each. `.ci/run` took 24 minutes: it made three such builds in a row, compiled the
debug build again for each choice of packages, and ran one test program at a time. And `opt-level = "s"`, chosen in [bug-42-small-budgets](bug-42-small-budgets.md) to fit the code
into the least budget, made writes from C dear. Under fat LTO the last crate's level decides how the core's loops are compiled, so `coscatter bench`, at level 3, never showed it.

## The cost of a write

On a quiet machine with 32 cores of an AMD EPYC, after the split into crates. The builds took turns. Each figure is the median step of one run, in ms, and all answers were right.

    bench/run 2x2 0 storm 4e6 8e6 7 coscatter-bare
    COSCATTER_DURABILITY=bare coscatter run -n 4 --hosts 2 -- coscatter bench storm --writes 4e6 --cells 8e6 --steps 7

| | for size | fat, level 3 | thin, level 3 |
|---|---|---|---|
| C: `1x1 calm 1e7 1e6` | 141, 142, 143 | 84, 86, 105 | 84, 82, 88 |
| C: `2x2 storm 4e6 8e6` | 129, 119, 124 | 77, 96, 86 | 75, 76, 91 |
| C: `2x2 zipf 4e6 8e6` | 137, 123, 151 | 88, 94, 94 | 86, 85, 84 |
| C: `2x2 halo 4e6 4e6` | 74, 80, 93 | 65, 62, 66 | 65, 53, 59 |
| command: calm | 78, 79, 80 | 85, 79, 92 | 81, 83, 79 |
| command: storm | 63, 56, 64 | 75, 70, 75 | 70, 55, 65 |
| command: zipf | 56, 64, 59 | 73, 70, 88 | 78, 62, 68 |
| command: halo | 43, 54, 41 | 44, 55, 57 | 44, 45, 54 |

Level 3 by itself takes a fifth to two fifths off a step from C. Thin LTO is no slower than fat, so the hot loops are still inlined across the crates. The first table's nanoseconds are the CPU time of the first row.
The command was no faster for either change, and on `zipf` it was quickest under the old profile, by about as much as runs differ. We did not find out why. Python was not timed.

## Clean builds

`cargo build --release --locked`, with `--workspace` or with `-p coscatter-c -p coscatter-cli`, on the same kind of machine, with the crates downloaded.
The two fat builds of the library and the command were made once, at the same time. A run is *spoilt* if its cores waited over 10 s in all for the host's.

| | s | CPU s | spoilt runs, s |
|---|---|--:|---|
| workspace, 152685a9 | 136, 129 | 880 | 146 |
| workspace, thin | 70, 71 | 1,720 | 73 |
| library and command, thin | 45, 49 | 630 | 51 |
| on another host: workspace, thin | 85 | 1,970 | 82, 86 |
| there, without line tables | 73, 69 | 1,660 | 75 |

Thin LTO optimises the library again for each of the workspace's programs, so it takes twice the CPU time, and 32 cores are full. A small machine gains nothing by it.
Dropping the line tables does not reach 60 s either, and profilers need them to name inlined loops, so they stay. Leaving the simulator, the checker and the chaos client
out of the default members would reach it, but only by building less, and plain `cargo test` would then pass over their tests.

## The memory bound

The worst rank's peak less the *old* bound, in MiB, by `bindings/tests/programs/peak.c`. Three runs each differed by under 0.3, and at 32 MiB by up to 0.8.

| budget | 8,300 KiB | 10 MiB | 14 MiB | 24 MiB | 32 MiB |
|---|--:|--:|--:|--:|--:|
| for size | -2.6 | -2.7 | -5.1 | -9.1 | -9.6 |
| for size, all code resident | -1.0 | -1.1 | -3.6 | -7.6 | -7.9 |
| thin | -0.6 | -0.7 | -2.9 | -6.6 | -7.0 |
| thin, all code resident | **+1.7** | **+1.5** | -0.8 | -4.4 | -5.3 |

We expected the old test to fail with the larger code. It passed, because this kernel maps only part of a library; an earlier machine had been 1.3 MiB over. So the test now touches every page of the library first.

| option | |
|---|---|
| take more from small budgets | The least has only 2 MiB left to share out. |
| raise the least budget | Refuses settings that work today. |
| put all the code outside the budget, and share the budget out whole | The simplest rule. But the least budget's buffers would grow fourfold, and the tests that use it to meet every limit would no longer meet them. The bound of large budgets would loosen by 10 MiB. |
| **add 5 MiB to the bound** | No share changes. It leaves 3 MiB for Python's library, which is 0.6 MB larger, and for new code. Tests that hold a debug build to the bound have that much more room. |

## The checks

A test that fails once in a while costs more than minutes do, so steps overlap only where neither can disturb the other. No test was dropped or shrunk, and none is retried.

| option | taken? |
|---|---|
| One debug build for all steps | Yes. Each choice of packages has its own features, and compiled the core again. |
| One release build | Nearly. The simulator's release test shares that of the installation. The wheel has its own, since maturin builds one package, and Cargo's `feature-unification` is not stable. |
| nextest, with a thread for every two cores | Yes. A `static` mutex no longer keeps tests apart, so `.config/nextest.toml` does. |
| `at_scale` beside other tests | No. Its jobs have up to 256 ranks. They run alone, as before, which takes 2 to 3 minutes. |
| pytest-xdist, a worker for every four cores | Yes, by whole files. Pretend Slurm clusters have the same host names, process ids and `/dev/shm`, so they must take turns. |
| The simulator beside everything, under `SCHED_IDLE` | Yes. It has no clock, and gives way at once. Its 26 configurations share one queue, longest first. |
| Chaos beside the other tests | No. It checks promises about time, and takes under a minute. |
| Builds beside tests with timeouts | No. Their writes would hold up the stores' syncs. |
| Any overlap under 16 cores | No. A simulated job of 2,000 ranks takes 13 GB. |

One run of `CI=1 taskset -c 16-31 .ci/run`, from an empty `target` but with the Debian packages installed, on a machine whose load was 60 to 100 on 32 cores. These times are upper limits.

| step | began, s | took, s |
|---|--:|--:|
| build, build-release | 0 | 275, 285 |
| clippy, doc | 275 | 43, 16 |
| install, wheel | 285 | 72, 91 |
| sim-tests, sim-seeds, sim-release | 275 | 795, 733, 215 |
| tests, doc-tests | 377 | 437, 9 |
| bindings | 824 | 190 |
| chaos | 1,015 | 45 |
| all | | 1,070, and 147 minutes of CPU |

The two simulated jobs of 2,000 ranks ran in turn and ended last, so they now run at once where there are 64 GiB. On two cores of that machine, the step `tests` passed in 23 minutes.

On 32 idle cores, `.ci/run` took 9 min 19 s in a fresh clone of 445157ec, with the Debian packages installed and the crates downloaded. It took 197 minutes of CPU.

## One crate's tests

`cargo nextest run -p PACKAGE`. After a function was added, on the same busy machine with 8 threads, `coscatter-control` took 1.5 s and `coscatter-data` 107 s, 4 of them to compile.
More cores cannot beat a crate's longest test. In the run above, those were:

| crate | its longest test, s |
|---|--:|
| os, base, channel, control, core | under 1 |
| check | 48 |
| coscatter, data | 74, 77 |
| cli | 41, and `at_scale` takes 144 in turn |
| sim | 436 |

Only smaller tests would bring the last two to 60 s.

The bound's part for code has since grown to 7 MiB, for a shared library of 12.4 MB.

## For the release of 0.2

On 32 cores of an AMD EPYC, with the crates downloaded, at "Try each way to install outside the checkout".

| | s | the aim of 60 s |
|---|---|---|
| clean release build of the library and the command | 59, 52, 54 | met |
| the same of the whole workspace, once | 83 | missed: its 2,050 s of CPU alone fill 32 cores for 64 s |
| a function added, then `cargo nextest run -p`: base, control, channel, core | 1, 2, 3, 3 | met |
| coscatter | 60, of which 9 to compile | just met |
| data | 94, of which 90 for one test | missed |

The tests ran once, and that run was spoilt: its cores waited 178 s for the host's. The command's and the simulator's tests were not timed again, and still miss the aim.
The crates are compiled after 30 s, and the rest of a release build is the thin LTO of each program.

The data path's long test planned for three sizes of job in turn, and now does so on three threads. That was not timed on a quiet machine, and the largest size is most of the work.
The wheel now shares the installation's build ([packaging](packaging.md)), and the Fortran module, which took 89 s on CI's longest path, is compiled beside the library.

That run also failed `a_predecessor_that_is_slow_to_die_is_waited_for`. `/proc/locks` skips lines if locks are released between two reads of it: beside a thread that took and released 199 locks,
up to 17 of 2,000 looks missed the dying holder, whose successor would then be refused. A look now reads the list up to eight times.
