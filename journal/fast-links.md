# When the cores are the limit

*This design is gone, and 841e17a is the last commit with it. [data-path](data-path.md) has what replaced it.*

On unthrottled links a round costs what its computing and copying cost. The bars for bare rounds are: no slower
than the best MPI on calm and halo, and 1.3 times as fast on storm. MPI adds plain doubles, and we add exactly.

```
cargo xtask install --prefix target/prefix
export PKG_CONFIG_PATH=$PWD/target/prefix/lib/pkgconfig
bench/run 8x2 0 halo 1e7 1.6e7 3 coscatter-bare mpi-direct      # calm and storm have 3.2e7 cells
```

## The first attempts

Median seconds on a quiet virtual machine with 32 AMD cores, as ranges over runs. The rows for 5e8cbbe and 5650148
are three runs each of three steps, taken alternately.

| input | version | bare | MPI |
|---|---|---|---|
| calm | 5d67c92 | 0.86-0.95 | |
| calm | 989e882 | 0.63-0.72 | 0.48-0.52 |
| calm | 5e8cbbe | 0.55-0.68 | 0.39-0.52 |
| calm | 5650148 | 0.64-0.66 | 0.46-0.49 |
| halo | before 5e8cbbe | 0.42-0.43 | 0.33-0.35 |
| halo | 5e8cbbe | 0.39-0.45 | 0.32-0.52 |
| halo | 5650148 | 0.28-0.32 | 0.28-0.36 |
| storm | before 5e8cbbe | 0.52-0.59 | 0.71-0.77 |

Halo was then level with MPI: 0.87, 1.01 and 1.02 times its time. Calm took 1.3-1.4 times.
[The second attempt](#the-second-attempt) has the present figures.

### Calm

Three changes made the step from 5d67c92 to 989e882: prefetching in staging and in the accumulators, locating
cells a chunk at a time with arithmetic on doubles, and passing packed entries on unmerged while a fast link is idle.

What remains, by `perf record` on a busy Intel machine, over the untimed step and three more:

| share of the engines' time | in |
|---|---|
| 21% | the kernel, clearing fresh pages: the staging memory once, and each round's block |
| 21% | staging |
| 20% | the two hottest vectorised loops, which on halo are adding and locating |
| 16% | copying entries: into batches, parcels and sockets |
| 3% | checksums |

The wall time is also 1.3 times the CPU time, so ranks wait for each other between sweeps. Letting a speaker run
ahead was worse on slow links (2833588). Recycling blocks was not tried: four are kept, so the first five rounds
need fresh ones anyway. Nor was passing staged entries on without a copy.

### Halo

Nearly all of a rank's writes go to its own block, about ten to a cell, so its lots are dense. Adding took 40% of
the time. Each lot collected 512 entries and then added them to accumulators that 20 other lots had pushed out of
the cache meanwhile. Now the room that a pass has to spare goes to those buffers.

| more entries for each slot | CPU ns a write, on the busy Intel machine | grew_MB |
|---|---|---|
| 0 | 22.7, 24.5 | 43 |
| 0.5 | 24.4 | 49 |
| **2** | 18.7, 18.9, 20.2 | 67 |
| 4 | 20.6 | 89 |

On the AMD machine that took 29-36 ns to 20-24. A pass holds the same lots as before, inside the same budget.
One flush can now make a whole lot's sums wide, so their growth is checked inside it, every 8,192 entries.

Compiling the hot loops for AVX-512 cut locating from 15% of the profile to 10% on the Intel machine, but the
whole did not gain (19.8 ns a write, one run), and the AMD machine lacks it. It was dropped.

## The second attempt

Our time over mpi-direct's in the same run, which is the best MPI on these rows. Runs have 3 to 5 steps, and some
were under `perf record`. The AMD machine was quiet, and all its runs are here. The Intel one was shared: under heavy load calm
ranged from 0.67 to 1.8, and those runs are left out.

| machine | version | calm (bar 1) | storm (bar 0.77) | halo (bar 1) |
|---|---|---|---|---|
| AMD Zen 3 | f7f125f, before | 1.42, 1.28, 1.27 | 0.85, 0.79, 0.76 | 0.96, 1.01, 0.85 |
| | 9132684 | 0.76, 0.96, **1.09** | | 0.91, 0.79, 0.82 |
| | f18392e | 0.93 | | 0.74 |
| | acc4fc3 | **1.11** | | |
| Intel | b2deb9b, before | 0.93, 1.14 | 0.68 | 1.45 |
| | aef2eb5 | **1.06, 1.08, 1.39** | 0.58, 0.53 | 0.95, **1.22, 1.15** |

**Storm passes. Calm does not pass reliably on either machine, nor halo on Intel.** MPI's own time on calm moved from 0.30 to 0.47 s on the Intel machine, and from 0.46
to 0.78 s on the AMD one. CPU time says more about a change: on Intel, calm went from 33 ns a write to 27, storm from 32 to 22, and halo from 18.3 to 14.7.

| change | what it saved, ns a write |
|---|---|
| [Entries of 10 bytes](grouping.md), so a sixth less to copy and one pass in place of two (6a45f96) | calm 33 to 26 |
| [Four terms at a time](exact-sums.md) (c2f07f0) | about 1 of every add |
| Counting during intake, if the last plan moved nothing, and fused multiply-adds in locating (ab161ad) | calm's checking, counting and locating: 5.2 to 3.5-3.7 |
| Reading a dense lot's accumulators in order before a flush (9132684, d1cf6c1) | halo's adding: 5.1 to 4.4 on Intel, 7.4 to 6.3 on AMD |
| A speaker fetches its own rank's entries from staging (08f2c50) | calm's copies: 3.6 to 3.0 |

The last applies only to a round of one pass. With several, two ranks whose passes end a turn apart would read their next ones one after the other.

### What is left of calm

On AMD, of 42 ns: the kernel 11, adding 7.7, staging 7.4, copies 5.6, intake 3.7, checksums 2.5. Every stage that reads memory
takes about a third of a nanosecond a byte there, so we believe that 16 ranks use up the memory's bandwidth. There are no counters
in these virtual machines to show it.

### Wrong guesses

- **Ranks do not wait for each other between sweeps.** We had read that from a wall time of 1.3 times the mean CPU time. But the
  slowest rank is busy for 85 to 97% of a step. It does the same work as the others, up to twice as slowly, probably on a shared core.
  On halo the median rank is busy for 0.14 s, the slowest for 0.17 to 0.20, and MPI takes 0.18 in all.
- **Fresh pages are not a fifth of the time.** That profile included the untimed first step. In timed steps they take 1 to 3 ns a
  write, for the new block.
- **Warming by prefetch did nothing on AMD**, which seems to drop most of a long burst: adding stayed at 7.2 ns. Loads work on both.

### What did not help

These were settings changed by hand. Steps vary by 10%, so a gain of a few percent could hide in any of them.

| tried | with it | without |
|---|---|---|
| credit within a host and rings of 256 KiB, to keep batches in the cache (Intel, calm, s) | 0.40, 0.37 | 0.37, 0.37 |
| 1 MiB of credit between hosts (AMD, calm, s) | 0.52, 0.51 | 0.57, 0.46 |
| never merging at the speaker (AMD, calm, s) | 0.52, 0.60 | 0.57, 0.46 |
| lots of 24,576 slots, for AMD's smaller cache (calm, s) | 0.49, 0.55 | 0.57, 0.46 |
| no dense lots while the raw entries fit (Intel, halo, ns) | 17.1, and 116 MB | 17.6, and 62 MB |

Not built: a second thread. The race leaves half of the cores idle, so it could well pass calm's bar. But most jobs have a rank for each
core, and there a helper that loses its core would hold up its engine. Two copies could also still go, if a frame's payload could be in two parts.

## The third attempt

[Staging in pages](pages.md) needs no count, so intake no longer counts, and a speaker always fetches its own rank's entries. One change
was made for halo. **A rank's own lots are not dense if all then fits one pass** (ce787ee). They had been added to accumulators, drained, packed, and
added to the merger's. Now the merger adds them straight from staging. That costs memory: `grew_MB` went from 58 to 113, inside the same budget.

Our time over mpi-direct's, and our CPU ns a write, on the quiet Zen 3 machine. Each run has 4 or 5 steps, and versions took turns.

| version | calm | ns | halo | ns |
|---|---|---|---|---|
| 112db6d, before | 0.94, 0.97, 0.97, 0.94, 0.97, 0.95 | 33.5-36.1 | 0.81, 0.87, 0.82 | 18.7-20.8 |
| pages, with a trial form of the inner loop, and own lots dense | **1.05**, 0.96, **1.12** | 35.9-37.7 | 0.87, 0.92, 0.96 | 21.1-21.9 |
| the same, with own lots left to the merger | | | 0.76, 0.72, 0.70 | 18.1-18.5 |
| fea02c3: places first, then stores | **1.06**, 1.00, 0.96 | 35.4-38.1 | 0.89, 0.83, 0.89 | 19.7-20.3 |

So the loop that suits sifted input lost here, and 388d69a went back to fetching lines early when there is no sieve, with larger pages.
That version was timed only without MPI, on six 8-core Zen 5 machines, as `coscatter run -n 8 --hosts 4 -- coscatter bench W --writes 1e7 --index-bits 64 --steps 5`, bare.
Mean seconds, over one or two jobs on each machine:

| | calm, 3.2e7 cells | halo, 8e6 | storm, 1.6e7 |
|---|--:|--:|--:|
| 3d72a56, before | 0.417 | 0.234 | 0.346 |
| 388d69a | 0.387 | 0.216 | 0.335 |
| the same with 1 MiB of credit between hosts | 0.383 | 0.208 | 0.330 |

Jobs on one machine differ by up to 30%. A first series had seemed to show 9% for the smaller credit, and this one did not, so it stayed.
Lots of half the width and smaller rings did nothing either. **Calm has gained no slack that we can show on Zen 3, nor either input on Intel.** That machine
was overloaded, and gave few races. At f2224ca calm took **1.02** times MPI's time and halo 0.86, against 0.90 and 0.79 at 3d72a56. CPU time was level: 27.0 and 14.6 ns
against 27.4 and 15.1. An earlier pair, as loaded, gave **1.27 and 1.14** for 388d69a against 0.98 and 0.93.
With less load, calm took 0.384 and 0.379 s against 0.368 and 0.389 before, which was **1.16** and 0.91 of MPI's time against 0.89 and 0.92.

Calm's profile on Zen 3 is flat: adding 5.5 ns, staging 5.4, the kernel 9.5, checksums 2, locating 1.9, and copies.

## The fourth attempt

The first wrong guess above was itself half wrong: the slowest ranks were sharing cores, because the kernel had woken them there. See [keeping-the-core](keeping-the-core.md).
