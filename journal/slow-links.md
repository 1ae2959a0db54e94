# Slow links: where the link is idle

**Problem.** On `64x4 100 ... 4e5 2e7` the busiest link carries about the floor's bytes, or fewer. Yet every workload took 0.15 to
0.3 s more than those bytes need, and the goal is 1.2 times the floor. The outputs of the races are in
[bench/results/slow-links](../bench/results/slow-links).

## Where the time goes

We read the switch's counters every 5 ms during `bench/throttled`. Once a link has started, it is 99% busy.

- **The start.** The median host sends its first data after about 150 ms, and the last after 200 to 300. Sampling and the plan take 35 ms,
  and the rest is counting and grouping, with eight ranks on each core. The step ends one link's time after the *last* start.
- **Early ranks delayed late ones.** They merged and encoded their whole input at once, into an outbox that the link needed a second to empty.
- **The tail.** Finished values waited in that outbox behind all parcels, and only then could their copies be made.
  Under zipf the first hosts' links were half idle until 400 ms, and then full until the end.

## What we changed

Unless the input must be read again, or the link is fast, a speaker rests while 128 KiB wait for a full link (86860dc), and a source
uses only 256 KiB of its credit (5cc75a7). Finished values go before parcels. Times the floor, with
`bench/throttled 64x4 100 WORKLOAD --writes 4e5` on a quiet machine; each figure is the median of five or six steps. The first trial
had fewer rows. These builds had switches, and were not kept.

| | storm | zipf | halo |
|---|---|---|---|
| before | 1.30, 1.35, 1.40 | 1.63, 1.68, 1.57 | 2.05, 1.94 |
| finished values first, alone | 1.36 | 1.57 | |
| and the speaker rests | 1.30, 1.31, 1.28 | 1.55, 1.56, 1.53 | 1.95 |
| **and the source holds back** | 1.25, 1.22 | 1.48, 1.57 | 1.95 |

The race, with the final code and its parent in turn, confirms this only for zipf: 1.56, 1.49, 1.54 against 1.61, 1.65, 1.58.
Storm had 1.29, 1.28, 1.23 against 1.29, 1.25, 1.23, and halo 1.78, 1.61, 1.78 against 1.84, 1.69, 1.67. There the new code
shared its job with MPI and the old did not, so the pairs are not quite alike.

## What lost

Each is one run, on top of the resting speaker, which had 1.30 and 1.55 beside it.

| | storm | zipf | |
|---|---|---|---|
| a short first pass, of 15% of the writes | 1.39 | 1.63 | The first byte came little sooner, since every write is still counted and sifted. |
| lots of 32,768 slots, so more sweeps | 1.33 | 1.59 | Halo gained 4% with 12,288. |
| copies last, to fill the tail, with 24,576 slots | 1.36 | 1.69 | |
| the partner a third of the hosts away | | 1.48 (another trial, against 1.53 to 1.56) | Hot blocks lie together, so the next host is the worst place for their copies. It would change a documented rule, and one run does not settle it. |

Shorter time slices for the scheduler made no difference that a busy machine could show.

## The four standard rows

`bench/run 64x4 100 WORKLOAD 4e5 2e7 5 ...` at fe17d10, three runs, each against one MPI variant: mpi-2stage on storm and zipf, mpi-host on
the others. (On calm mpi-combine has been up to 5% faster than that.) Other tenants took cores from the first run.

| | times the floor | as fast as MPI | |
|---|---|---|---|
| storm | 1.29, 1.28, 1.23 | 2.44, 1.98, 2.20 | worst step over the median: **1.39**, 1.04, 1.09, and the bar is 1.25 |
| calm | 1.13, 1.15, 1.14 | 1.63, 1.53, 1.56 | |
| zipf | 1.56, 1.49, 1.54 | **1.96, 1.87**, 2.06 | the bar is 2 |
| halo | 1.78, 1.61, 1.78 | bare: 2.05, 1.99, 1.87 | |

Only calm reaches the goal. The start alone is 0.17 floors of storm, 0.3 of zipf and 0.6 of halo. A cure would send a first part of the
input before the rest has been looked at. We calculated that its unmerged bytes would take back about half of the gain, and did not build it.

**Sampling costs nothing that shows.** On calm, over 27 steps of each in alternating jobs, the adaptive policy took 1.361 s and
the direct one 1.371. The ratio is 0.993, with a standard error of 0.008, and the bar is 1.02.

## Other inputs

`bench/run 64x4 100 WORKLOAD 4e5 2e7 1 coscatter mpi-direct mpi-combine mpi-host mpi-2stage` at fe17d10. This is **one timed step** of
each, since the slowest rivals take half a minute for it, and steps differ by about 10%. No cell was wrong.

| workload | seconds | times the floor | best MPI | its seconds | as fast |
|---|--:|--:|---|--:|--:|
| islands | 1.31 | 1.39 | mpi-2stage | 2.54 | 1.9 |
| wide-shore | 1.26 | 1.24 | mpi-2stage | 2.56 | 2.0 |
| surge | 0.63 | 1.96 | mpi-2stage | 1.62 | 2.6 |
| unequal | 2.94 | 1.08 | mpi-host | 5.08 | 1.7 |
| ordered | 1.35 | 1.15 | mpi-direct | 1.65 | 1.2 |
| graph | 0.87 | 1.35 | mpi-host | 4.50 | 5.2 |
| wide-values | 1.28 | 1.43 | mpi-2stage | 2.22 | 1.7 |

Wide values first took 2.06 times the floor, because [the plan did not know their sums' length](surplus.md#long-sums). Surge moves
only 5% more than its floor's bytes. It pays the same 0.3 s as the others, on a floor of 0.32 s.
