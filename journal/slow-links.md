# Slow links: where the link is idle

**Problem.** On `64x4 100 ... 4e5 2e7` the busiest link carries about the floor's bytes, or fewer. Yet every workload took 0.15 to
0.3 s more than those bytes need, and the goal is 1.2 times the floor. The outputs of the races are in
[bench/results/slow-links](../bench/results/slow-links). The sections up to [Other inputs](#other-inputs) tell of the first
attempt, and the last two of the second.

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

## Zipf again

**Problem.** Zipf was at its bar of twice MPI's speed, and missed it in half of the runs.

We patched in a record of each rank's stages and messages, and read the switch's counters every 15 ms. The variants took turns
*within one job*, a round each, on one input. That gives a comparison in a second, even on a busy machine. These builds had switches,
and were not kept. All are `bench/run 64x4 100 WORKLOAD 4e5 2e7 ... coscatter`, and figures are medians of 5 to 10 steps, in ms.

The timeline showed three causes. The first nine hosts own full blocks, and most of their cells are merged elsewhere.

1. **Their links in were half idle, and then full to the end.** Of 6 MB, 4 were finished values: their own, and the copies of the
   host before. None of those exists until a sweep has ended.
2. **Their links out carried 7.0 MB against a mean of 6.1,** since each sent on as a copy what it had just received.
3. **Every write was located twice,** at 10 ns each time. Most were first calculated and then looked up after all.

| a shared Intel machine; compare only within a column | job 1 | job 2 | job 3 |
|---|--:|--:|--:|
| [without BBR](#the-odd-slow-step) | 776 | | |
| the count notes each write's place, for the grouping | 736 | 733 | |
| and mergers send the copies | | 713 | |
| and, in place of that, the partner is a third of the hosts away | | 678 | |
| both | | 684 | 726 |
| and a host's takers are dealt cells far apart | | | 687 |
| **and finished values go before parcels** | | | 670 |

**The far partner** (dbe0924) cures the first cause. Half way round would do as well for zipf, but puts the hot spots of a graph, or of
a mirrored domain, on each other's links. The price: under local input the copies are most of the traffic, and they no longer
go to the next host, which may be in the same rack. We have no network that could show that.

**Copies from the mergers** (11c632d) cure the second, and take a hop off the tail. One message now goes to both keepers. At first it gained nothing:
ranges were dealt in the order of hosts, so the last hosts got all the thin ones, and sent 7.3 MB. Now they are dealt seat by seat.
With one rank on each host that changes nothing.

**The noted places** were overtaken by [pages](grouping.md), which need no whole count. What was left of the third cause: a glance at twelve
cells now decides whether a batch is only looked up (8449f3a). On the quiet machine, with a switch in place of the glance:

| | zipf | storm | surge | halo |
|---|--:|--:|--:|--:|
| before | 793 | 1,054 | 548 | 363 |
| always look up | 736 | 1,071 | | |
| and count 32,768 writes in place of 131,072 (not kept) | 740 | 1,055 | 524 | 359 |
| and run half as far ahead of the link (3a76ba1) | 710 | 1,047 | | 361 |
| and a window of 70% (not kept) | 734 | 1,051 | | |

**What lost.** Holding pieces and copies back by a sweep, so that a late host's parcels go first, was level at best: the tail only got
longer. More sweeps cost zipf and storm up to 13% more CPU and gained nothing; halo gained 3%. Yielding the core after each quantum
changed nothing. Charging copies 1.1 entries in place of 0.8 changed nothing.

**The result,** with the old and the new code in turn on the quiet machine ([outputs](../bench/results/slow-links/zipf-again.txt)).
The new code also has the pages, and all else that came between.

| | 3d72a56 | 3a76ba1 |
|---|---|---|
| zipf, times the floor | 1.52, 1.48, 1.52 | 1.37, 1.35, 1.34 |
| zipf, as fast as mpi-2stage | **1.98, 1.95, 1.86** | 2.12, 2.17, 2.17 |
| storm, times the floor | 1.22, 1.24, 1.22 | 1.17, 1.21, 1.19 |
| storm, worst step over the median | 1.04, 1.03, 1.02 | 1.03, 1.05, 1.08 |
| halo, times the floor | 1.59, 1.59, 1.58 | **1.67, 1.65**, 1.58 |

We wanted 15% off zipf, and got 11%. Halo is no better, and perhaps 4% worse. What is left in both is the start: a rank needs 12 to 13 ms of a core
before it can send, and eight share one. So the median host begins at 160 ms and the last at 240, and then the busiest link needs 530. Halo is its
last start and 190 ms of copies, so cores that are stolen show in it at once. Grouping while the plan is awaited would not help, since the cores idle
for under 10 ms. On the Intel machine the noted places took 8.7 ms, and the pages 10 to 11, in different jobs.

## The odd slow step

**Problem.** Now and then a step took a third longer than the others. We expected losses, timeouts or detours. But no queue dropped a packet, a job had at most one
TCP timeout, and nearly all repeats were in its first step. In a slow step all mergers had finished on time, and then one last piece
crept over an idle link for 100 to 170 ms.

These machines default to BBR. It paces each connection by the rates that it has seen, and ours have mostly seen a 4 kB parcel wait in a
shared queue. That is our reading; we did not look inside the kernel. The library has [its own window](pacing.md), so it now asks for Cubic where it finds BBR,
or for Reno where Cubic is not allowed (f467183). Any other choice of the machine's stays. One job of each, on the quiet machine, in ms:

| | BBR | Cubic |
|---|---|---|
| storm: median, and range | 1,147 (1,073 to 1,242) | 1,054 (1,048 to 1,071) |
| from the last merger's end to the outcome | 121 | 34 |
| zipf | 772 (720 to 835) | 793 (741 to 843); cores were stolen |
| halo | 367 | 363 |

Storm's BBR job had 12 steps and the other 5; among all 25 steps of the latter job's variants the worst was 1,136. Before copies came from the mergers BBR did
less harm than this, as the table above shows. The testbed has deep queues and no loss. On a lossy path BBR should be the better choice, and we have not measured one.
