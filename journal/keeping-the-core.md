# Keeping the core

## The problem

After [three attempts](fast-links.md), `8x2 0 calm` was only level with MPI, though a write cost us less processor time. We had put that down to memory bandwidth, and to slow cores.

This time we drew a step instead of summing it: `perf record -a`, a row for each engine, a letter for each 4 ms, and the cores that it ran on. Four of sixteen rows,
with *i* for intake, *s* for staging, and a dot for not running:

```
.i...i.i.i.iiisssssssssssssssssssssssssskmmmk.k.k.k..makkam.k..mkkmkk..   core 8
i.i..i.i.ii.i.ssssssssssssssssssssssssmmmmkm.a.mmka...kkkmk...a.kkmakk.   core 12
i...i.i.i.iii.sssssssssssssss..mm.........mmkkkmakkkmkkmmkkakmk...kmkkm   cores 0, 3, 4, 8
iiiii.........ssssssssssssssssssssssssssmmkkmkkkkmamkkkakkmmamkmmkkmmkk   cores 7, 8
```

Intake takes 20 ms, but ranks were taking turns at it for 55, on a machine with half its cores idle. Seven engines had been on core 8. Later, each short wait was a sleep, and a
quarter of the exchange was lost in waking. Our reading is that a virtual machine's kernel does not count a halted core as free, and so wakes a thread beside its waker. MPI never sleeps.

## What was tried

Bare seconds on the Intel machine, and over mpi-direct's in the same run. `bench/run 8x2 0 calm 1e7 3.2e7 5 coscatter-bare mpi-direct`

| | calm | halo |
|---|---|---|
| 8826714, before | 0.319 (0.96), 0.345 (1.12) | 0.197 (1.00), 0.187 (0.74) |
| the caller drives the whole round and never sleeps, by hand | 0.264 (0.81), 0.237 (0.89) | 0.187 (0.89), 0.147 (0.90) |
| the caller drives, and lingers (2640dad) | 0.276 (0.81), 0.233 (0.70) | 0.157 (0.97), 0.160 (0.99) |
| with less work for each write, and pauses (14f89e9 and the next) | 0.22 (0.78, 0.80, 0.89) | 0.11-0.13 (0.64-0.82, five runs) |

**Lingering** (`engine/linger.rs`) is spinning with a budget. Work earns it, waiting spends it, and it never exceeds 50 ms. So an engine behind a slow link sleeps as before. It needs as many cores as the host
has ranks, and stops when a yield shows that another thread wants the core. The price is processor time: halo's is up by a quarter on AMD, though its step is shorter.

**Less work.** A speaker now merges its own rank's entries where they are staged, which saved a copy (1.0 of halo's 11 ns). Values become words in a loop of their own (0.4 ns).
A 32-bit hash took intake from 1.9 ns to 1.5, but the test of strides found it too weak, and it was dropped.

## The caller must not drive

That design broke the memory bound, as a second reader and the outside check both found. The C library gives each thread its own arena, and neither reuses what the other freed. Peak MB of
`coscatter run -n 4 --hosts 2 coscatter bench binades`, 15 to 30 steps:

| budget | bound | before | the caller drives | the same with one arena |
|---|--:|--:|--:|--:|
| 9 MiB | 11.8 | **12.4** | **13.8** | 10.9 |
| 32 MiB | 36.0 | 26.6 | 35.0 | 26.6 |
| 64 MiB | 71.9 | 48.2 | 66.5 | 48.7 |

So the caller now only **lends its core** (`engine/loan.rs`, 08d4898): before it sleeps it ties the engine's thread there, which unties itself once it runs. In turn on a busy machine, calm took 0.84-0.88 of
MPI's time, against 0.71-1.12 with the caller driving, and halo 0.80-0.86 against 0.71-0.97.

The first row shows that the bound was broken before, too. Two old causes, both mended:

- A caller drove the first 4 ms of *any* early round, in the hope that it was brief. It now leaves large ones alone (1661da8). The 9 MiB job takes 10.7-11.0 MB.
- The allocator kept staging's memory when that was freed or shrunk, and rounds of changing sizes left it in pieces. At rest, ranks held 19-30 MB where 25.8 were allowed.
  It is now given back to the kernel first (002d564), and they hold 16-19.

No test had seen either, because those of memory ran two steps of one size.

## What is left

[The figures on two machines](first-path-races.md#at-002d564) show less gain when the machine's neighbours are busy. Most ranks then run at half speed, as if on shared cores, which seems to hurt our
arithmetic more than MPI's waiting for memory. Calm is then level with MPI, and a run of halo can lose. A rank that is bound to one core among several
does not linger, since it sees fewer cores than ranks. It can't be woken on a wrong one either.
