# The runs of 0.1 on real machines

What the manual said of them. [Later runs](real-machines.md) have their own page.

Tidewater's whole step has been run as intended: 2,048 ranks on 256 hosts, 82 billion writes, 2 billion cells. Every answer was right, and memory kept to its bound.
**A storm step took 1.33 times its floor in the median, where the aim is 1.25, and a job's first step 1.54.** The first data path (6707c7e) took 1.51 and 1.58 on the same machines.
**On a later, slower set of machines it took 1.76, and the first step 2.23**: [see below](#on-slower-machines-measured). The machines' cores decide the figure.
**Short rounds miss all their aims at this size.** [The journal](full-size.md#the-seventh-run-cores-and-then-the-slowest-host) says where the time goes, and has all earlier runs.

## Set-up

256 virtual machines with 2 cores (AMD EPYC) and 8 GiB each, and every link capped at 500 Mbit/s each way. Their
network is a tunnel with packets of up to 60,000 bytes, which runs on the same cores and takes about as much of them as coscatter does. Speeds vary between runs, and
processors by up to a factor of 2 between machines. Release builds, with the default durability
(`stored`, on each machine's own virtual disk) and budget (256 MiB). **Each job ran once**, all within half an hour. On every machine, with a new store for each job:

```sh
bench() {
    coscatter run -n 8 --nodes 256 --node $I --seeds n0:7000,n1:7000,n2:7000 --key-file job.key \
        --store $STORE --no-labels -- coscatter bench "$@" --link-mbit 500 --record steps.jsonl
}
bench/links.py watch $INTERFACE > host.csv &
bench storm --writes 4e7 --cells 2e9 --warmup 0 --steps 4
bench calm --writes 4e7 --cells 2e9 --warmup 0 --steps 3     # a host is cut off in step 2
bench storm --writes 1e3 --steps 9
bench storm --writes 4e5 --steps 5
bench halo --writes 4e5 --steps 5
```

## Every step (measured)

![Links and cores in each storm step](plots/256-after.svg)

Misses are bold, and [running.md](../crates/coscatter-cli/src/help/bench.txt) explains the columns. The floor is calculated from the step's own writes.
The links lead to the raw records, in which only a host's name was changed. The first two jobs ran 5bacaa3, less a condition that matters only up to 64 hosts.

| job and step | seconds | floor, s | over the floor | busiest link, MB | link skew | merger skew | resends | peak, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| *the aim* | | | *storm 1.25, at worst 1.35; calm 1.2* | | *1.1* | *1.25* | *0* | *345* |
| [storm](results/256x8-5bacaa3-storm.jsonl): 0 | 43.5 | 28.3 | **1.54** | 1,693 | 1.02 | 1.10 | 63 | 201 |
| storm: 1 | 36.5 | 28.3 | **1.29** | 1,751 | 1.05 | 1.26 | 122 | 205 |
| storm: 2 | 38.0 | 28.3 | **1.34** | 1,745 | 1.05 | 1.24 | 124 | 206 |
| storm: 3 | 37.0 | 28.3 | **1.31** | 1,710 | 1.03 | 1.13 | 105 | 207 |
| [calm](results/256x8-5bacaa3-calm.jsonl): 0 | 61.1 | 38.7 | **1.58** | 2,268 | 1.00 | 1.00 | 19 | 182 |
| calm: 1 | 49.7 | 38.7 | **1.28** | 2,363 | 1.04 | 1.22 | 6 | 194 |
| [storm at 6707c7e](results/256x8-6707c7e-storm-again.jsonl): 0 | 42.7 | 28.3 | **1.51** | 1,692 | 1.02 | 1.07 | 0 | 181 |
| storm at 6707c7e: 1 | 44.8 | 28.3 | **1.58** | 1,703 | 1.02 | 1.04 | 0 | 188 |
| [storm at ca669bd](results/256x8-ca669bd-storm.jsonl): 0 | 60.0 | 28.3 | **2.12** | 1,700 | 1.02 | 1.10 | 10 | 215 |
| storm at ca669bd: 1 | 46.8 | 28.3 | **1.66** | 1,721 | 1.03 | 1.13 | 68 | 222 |
| storm at ca669bd: 2 | 42.9 | 28.3 | **1.52** | 1,716 | 1.03 | 1.22 | 88 | 222 |
| storm at ca669bd: 3 | 47.6 | 28.3 | **1.69** | 1,713 | 1.03 | 1.30 | 37 | 225 |
| storm at ca669bd: 4 | 45.9 | 28.3 | **1.62** | 1,703 | 1.02 | 1.12 | 71 | 227 |
| [at 1aceaee](results/256x8-1aceaee-storm.jsonl): 0 | 46.0 | 28.3 | **1.63** | 1,694 | 1.02 | 1.10 | 81 | 190 |
| at 1aceaee: 1 | 46.0 | 28.3 | **1.63** | 1,758 | 1.05 | 1.17 | 12 | 226 |
| at 1aceaee: 2, retried | 41.3 | 28.3 | **1.46** | 1,689 | 1.01 | 1.05 | 95 | 223 |
| at 1aceaee: 3 | 43.3 | 28.3 | **1.53** | 1,762 | 1.06 | 1.18 | 51 | 230 |
| at 1aceaee: 4 | 46.2 | 28.3 | **1.63** | 1,751 | 1.05 | 1.21 | 12 | 236 |
| [at 9f449b6](results/256x8-9f449b6-storm.jsonl): 0 | 46.6 | 28.3 | **1.65** | 1,693 | 1.02 | 1.10 | 102 | 175 |
| at 9f449b6: 1 | 38.0 | 28.3 | **1.34** | 1,742 | 1.05 | 1.22 | 58 | 189 |
| at 9f449b6: 2 | 38.2 | 28.3 | **1.35** | 1,741 | 1.05 | 1.19 | 72 | 194 |

The last three jobs ran first, and each led to a change.

- **Answers.** In each step about 260,000 cells were held against exact sums, and a fingerprint covered all cells, within
  rounding. None was wrong. Each storm step had the same digest in all five jobs.
- **Refusals.** No round was refused without a fault.
- **Memory** is by [the exact meter](memory-meter.md), but for 6707c7e.
- **Plain TCP** among the same hosts, with 500 MB each in messages of 60 kB, reached 448 Mbit/s on the median host and 320 on the slowest. At 448, a storm step's bytes need 1.07 floors (calculated).

## On slower machines (measured)

Another 256 of the same kind, on which 4922cfc's tiny rounds took 1.3 to 1.7 times as long as before. The median host's cores were 72% busy over a whole step, and the slowest 96%.
The first row is the newest build, c166b17 less some later features, and the last the one that took 1.33 above. They take the same time here. Each job ran once, every step had the digest
that it had in the others, and no cell was wrong.

![Links and cores in each step of the first row](plots/256-slower-machines.svg)

| job | each step over the floor | resends | detours | hosts spared | worst link skew | peak, MiB |
|---|---|---|---|---|--:|--:|
| *the aim* | *1.25, at worst 1.35* | *0* | *0* | | *1.1* | *345* |
| [storm](results/256x8-c166b17-storm.jsonl) | 2.23, 1.68, 1.73, 1.79 | 0, 4, 0, 0 | 0, 0, 0, 0 | 0, 40, 33, 30 | 1.08 | 231 |
| [the whole window widened](results/256x8-widened-storm.jsonl) | 1.92, 1.78, 1.79, 1.78 | 119, 8, 7, 15 | 78, 7, 4, 10 | 0, 46, 38, 41 | 1.08 | 239 |
| [no widening](results/256x8-unwidened-storm.jsonl) | 1.97, 1.72, 1.70 | 0, 0, 0 | 0, 0, 0 | 0, 43, 42 | 1.06 | 220 |
| [at 7bb1bb0](results/256x8-7bb1bb0-storm.jsonl) | 2.10, 2.20, 2.00 | 188, 2994, 1840 | 145, 3858, 1949 | 0, 0, 3 | 1.04 | 235 |
| [at 5bacaa3](results/256x8-5bacaa3-storm-again.jsonl) | 2.42, 1.68 | 1633, 49 | 1810, 62 | 0, 39 | 1.07 | 221 |

The same machines then ran as four jobs of 64 at once. A ratio is ours over 4922cfc's time, run in turn; the rest is over the floor.

| hosts | run | aim | measured |
|--:|---|--:|---|
| 256 | storm, 1,000 writes: ratio | 0.33 | **1.16** |
| 256 | halo, 4e5 writes: ratio | 0.5 | **0.85** |
| 256 | storm, 4e5 writes | 2 | **4.9** |
| 64 | storm, 4e7 writes: median of five steps, in three jobs | 1.2 | **1.48**, **1.55**, **1.48** |
| 64 | the worst, which was the first | 1.3 | **1.77**, **1.72**, **1.78** |
| 64 | second and third steps at 5bacaa3, on the first and third of those sets; at 4922cfc, on the second | | 1.47, 1.46; 1.38, 1.35; 1.81, 1.65 |
| 64 | storm, 250 writes: ratio | 0.4 | **0.58**, **0.60**, **0.53** |
| 64 | storm, 1e5 writes | 2 | **5.5**, **6.1**, **5.7** |
| 64 | halo, 100 writes: ratio | 0.6 | **0.63**, **0.62**, **0.61** |

None of the 18 large steps of the newest build on 64 hosts had a resend. At 4922cfc each had 28 to 472.

## Short rounds (measured)

On the same 256 machines, at ca669bd. Warm-ups are in brackets, and not in the median. **All three aims are missed.** 1,000 writes take **0.79** of 4922cfc's time, where the aim is a third.
Storm with 4e5 takes **4.5** floors, where it is 2. Halo takes **1.09** times as long as at 4922cfc, where it is a half. [The journal](thin-traffic.md#what-is-left) has their stages.

| job | every step, s | median | over the floor |
|---|---|--:|--:|
| [storm, 1,000 writes](results/256x8-ca669bd-tiny.jsonl) | (0.354), 0.269, 0.566, 0.219, 0.275, 0.551, 0.291, 0.390, 0.217, 0.316 | 0.291 |  |
| [at 4922cfc](results/256x8-4922cfc-tiny.jsonl) | (0.429), 0.368, 0.388, 0.408, 0.364, 0.369, 0.383, 0.352, 0.340, 0.383 | 0.369 |  |
| [storm, 4e5 writes](results/256x8-ca669bd-short.jsonl) | (1.249), 1.279, 1.154, 1.489, 1.327, 1.272 | 1.279 | 4.5 |
| [at 4922cfc](results/256x8-4922cfc-short.jsonl) | (2.036), 1.230, 1.413, 1.285, 1.374, 1.125 | 1.285 | 4.5 |
| [halo, 4e5 writes](results/256x8-ca669bd-halo.jsonl) | (0.417), 0.434, 0.187, 0.313, 0.247, 0.230 | 0.247 | 21.2 |
| [at 4922cfc](results/256x8-4922cfc-halo.jsonl) | (0.285), 0.222, 0.323, 0.215, 0.236, 0.228 | 0.228 | 19.5 |

## Faults at full traffic (measured)

At 1aceaee, host 160 lost its power 11 s into storm's step 2, while it sent 440 Mbit/s. Its unsynced writes were dropped. The same command was started on it 2.1 s later.
The moment of the loss is the last line of a program there that wrote the time every 20 ms. Later the same host was cut off in silence, in calm's step 2.

| | aim | measured |
|---|--:|--:|
| from the power loss until all 2,040 survivors had the refusal, which named a rank of that host | 2 s | **2.4 s** |
| from the first survivor's refusal to the last one's | | 0.43 s |
| from the restart to the next commit, the small round in which the benchmark regroups | | 5.7 s |
| the retry, over the median of that job's four undisturbed steps | 1.15 | 0.90 |
| from the silent cut until rank 0 had the refusal, which named a rank of that host; the timeout is 10 s | | 10.6 s |

The retry had the digest of an undisturbed step 2, step 1 read back the same, and no block was lost. A machine without power is silent, so nobody can know before it is back and refuses
connections. That was within 2.1 s, and half a second of refusals then makes a rank *gone*. We don't know for how much of that time it was silent.

## On 64 machines (measured)

The same kind of machines and links, with `--writes 4e7 --cells 5e8`, at 8bf4e31. Storm took (1.29), 1.19, 1.14, 1.19, 1.14 and 1.15 times its floor, where the aim is 1.2; 4922cfc took (1.53) and 1.40 just before.
The journal has [the plots](full-links.md), and the short rounds with [thin traffic](thin-traffic.md) and [next to none](chain-of-waits.md).

## On 32 machines (measured)

Machines of the same kind, with 8 ranks each at 500 Mbit/s, at `e747955`. Storm has `--writes 5e6 --cells 2.5e8`, and short storm `--writes 4e5`. The first four rows are three jobs each, run in turn.
No cell was wrong and no round refused. [Trials before that commit](pacing.md#the-flight-grows-with-the-round) are in the journal.

| job | every step, s | median | over the floor |
|---|---|--:|--:|
| [storm](results/32x8-e747955-storm.jsonl) | (2.82), 5.11, 5.15; (2.76), 4.88, 4.95; (2.75), 4.77, 4.91 | 4.93 | 1.15 |
| [at 6707c7e](results/32x8-6707c7e-storm.jsonl) | (2.93), 5.04, 5.23; (3.13), 4.90, 5.41; (3.05), 5.38, 5.03 | 5.14 | 1.20 |
| [short storm](results/32x8-e747955-short.jsonl) | (0.45), 0.47, 0.54, 0.48, 0.72, 0.49; (0.41), 0.57, 0.47, 0.50, 0.44, 0.44; (0.34), 0.49, 0.45, 0.46, 0.53, 0.44 | 0.48 | 1.40 |
| [at 6707c7e](results/32x8-6707c7e-short.jsonl) | (0.49), 0.59, 0.46, 0.51, 0.70, 0.49; (0.52), 0.55, 0.60, 0.48, 0.47, 0.45; (0.51), 0.49, 0.81, 0.67, 0.53, 0.47 | 0.51 | 1.50 |
| [storm, a host paused for 2 s in steps 2 and 4](results/32x8-pause.jsonl) | (2.77), 4.79, 6.88, 4.89, 7.57, 5.09 | 5.09 | 1.19 |
| [storm, 0.1% of packets lost](results/32x8-loss.jsonl) | (2.48), 5.12, 5.12, 5.73 | 5.12 | 1.20 |
| [storm, 1 ms more delay](results/32x8-delay.jsonl) | (2.54), 5.88, 5.08, 4.80 | 5.08 | 1.19 |
| [storm, disks capped at 119 MiB/s, twice the link](results/32x8-disk.jsonl) | (2.65), 6.97, 4.97, 4.98 | 4.98 | 1.16 |
| [storm, stores in memory](results/32x8-memory.jsonl) | (2.55), 4.88, 5.08, 5.31 | 5.08 | 1.18 |

- **A pause** cost 2.0 and 2.7 s over that job's other steps, where the aim is at most 3.
- **Loss** cost 4% and **delay** 3% by the medians, which is less than steps differ. Their worst steps took 16 and 19% longer.
- **The capped disk** took 0.98 times as long as memory by the medians, where the aim is 1.1. Its first timed step took **1.43** times as long.

## The real program (measured)

[examples/tidewater](../examples/tidewater) with `--width 3200 --particles 8000000 --steps 24`, on 32 machines of 2 ranks at 250 Mbit/s. In its last step 36.9% of the writes hit under 0.1% of the cells, nine tenths of them at five owners.
That version had slabs for its boxes and no gather, and its rounds overlapped its computing.
**The adaptive policy made a whole time step 1.7 times as fast as the direct one.** All [six runs](results/32x2-tidewater.txt) ended with the same digest. A figure is the median of a run's last six steps, with their range.

| policy | a whole time step, s | | |
|---|---|---|---|
| adaptive | 0.386 (0.358 to 0.407) | 0.387 (0.328 to 0.557) | 0.450 (0.382 to 0.604) |
| direct | 0.674 (0.520 to 0.707) | 0.751 (0.626 to 0.931) | 0.637 (0.559 to 0.754) |

## Not run

**1,000 hosts have not been run.** We asked for them once, and after 20 minutes none could be had. Nothing here says how that size behaves.
Calm was not run at 6707c7e on the 256 machines, nor the short rounds at 5bacaa3.
