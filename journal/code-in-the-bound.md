# The library's code, and the memory bound

**Decision.** The bound counts 7 MiB for code again, as at 05218b91, after it had been raised to 9 and then 11. No share of the budget changes.
The C library shrinks from 15.6 to 12.1 MB instead, by fat LTO, by one unit for each crate, by compiling the runtime and the control plane for size, and by protobuf's lite runtime.
**The price is the time of a release build**, whose last step takes one core for several minutes.

| release build, each with the lite runtime but for the first | the C library, MB | margin under 7 MiB, KiB | speed | |
|---|--:|--:|---|---|
| a374fa8b: thin LTO; `coscatter` and `coscatter-c` in 16 units | 15.62 | -2,080 | | |
| control, Raft, protobuf and JSON for size | 14.64 | -1,100\* | | |
| that, with identical code folded by lld | 14.38 | -850\* | | GNU ld has no such option |
| that without folding, and one unit for each crate | 13.66 | -150\* | tiny rounds about 10% slower | |
| that, with `coscatter` and the core for size | 12.79 | 700\* | tiny rounds about 20% slower | |
| fat LTO, all for speed, 16 units as at first | 13.59 | -200\* | tiny rounds about 15% faster | |
| fat LTO, one unit, control and so on for size | 12.79 | 420 | 1% more instructions in a tiny round | too little room for Python's library |
| that, with `coscatter` and the core for size | 11.57 | 1,620 | 22% more instructions in a halo, and up to 16% with particles | |
| that, with the core for speed, and `#[inline]` on the loops of `coscatter` | 12.23 | 950 | see below | |
| **that, with the look-up of a read in a frame of its own** | **12.09** | **1,080** | | **chosen** |
| charge the code to the budget | | | | The least budget has only 2 MiB left, and every seed of the simulator would change. |
| another crate for checksums | 0.7 less | | | Not tried. `crc-fast` links the tables of all its 50 algorithms, for processors that lack the instructions. |

The margin is that of the fullest of eight ranks of `bindings/tests/programs/peak.c`, with a budget of 8,300 KiB. Stars mark those that were calculated from the size.
Tiny rounds are `bench/short.c` on 2x2, three runs in turn on four cores of a busy Xeon, where runs of one build differ by a fifth.

## Where the bytes were

`peak.c` touches the whole library first, so its peak is the library's size and 3.0 MiB: the pool 1.1, the heap and the stacks 1.4, and 0.5 of libc.
The loader has mapped 0.5 MiB of the library before `main`. In 30 runs with the least budget on a crowded machine, with one thread and with six, the margin was 1,083 to 1,179 KiB.
It was 1,103 with the library dropped from the page cache, 735 among 32 hosts, and 1,483 or more with 10 MiB. Python's library is 270 KiB larger. The other tests of the bound, debug builds' too, had 4.6 MiB or more.

| of 15.6 MB | |
|---|--:|
| the runtime and the API, which is compiled for up to 24 pairs of types | 2.6 |
| the data path, and the two sets of vector kernels | 2.1 and 1.2 |
| B-trees, sorts and destructors, again in each unit that uses them | 2.4 |
| the control plane with Raft, and the core | 0.9 and 0.7 |
| tables for unwinding and relocation | 1.6 |
| `crc-fast`, and protobuf, mostly its reflection | 0.7 and 0.4 |

**Wrong guesses.** That folding would remove the 2.7 MB of functions which share a name and a size: it removed 0.25. That one unit overflows the stack in the join: it now does so in a read,
whose arrays of 16 KiB had been inlined into one frame with a look-up of 9. Both now have frames of their own.

## Speed

Millions of instructions in the library, by callgrind, on one rank, in the build of 12.23 MB. Callers' polls are in them, which is most of the halo's difference.

| | a374fa8b | after |
|---|--:|--:|
| two stored scatters of 2e6 even writes, on two hosts with slow links | 535 | 540 |
| two such rounds into small blocks, each with a read of 2e6 cells | 895 | 879 |
| `particles 100000 128 2 1 3 sorted` | 635 | 638 |
| `particles 50000 32 3 1 1 shuffled` | 731 | 734 |
| `halo ghosts 32 1 3 50` | 71 | 76 |
| `short 2000` | 475 | 497 |

Five runs of each in turn, on those four cores, show no difference, and could show none under a tenth. The storm is `coscatter bench storm --writes 8e6 --cells 1.6e7 --steps 3`, bare.

| | a374fa8b | chosen |
|---|---|---|
| storm on 4x1 with slow links, the job's user seconds | 15.1, 16.0, 13.6, 12.7, 15.0 | 15.5, 14.9, 13.9, 13.1, 14.8 |
| on 2x2 with fast links | 13.6, 14.2, 12.1, 11.2, 13.5 | 14.0, 13.3, 12.3, 12.9, 13.2 |
| a tiny round on 2x2, µs | 258, 309, 334, 450, 270 | 358, 565, 309, 264, 280 |

A clean build of both libraries and the command took 9 minutes on those cores, and 23 minutes of processor time. Each link takes one core for 280 to 350 s, where a thin one took 110 to 170 on 32 cores.
So CI links the library, the command and the simulator in one call of Cargo, where they overlap.

## Python's threads at exit

[The fix for daemon threads](bug-daemon-thread-at-exit.md) had the linker wrap the personality routine. GNU ld wraps no reference within one object, and fat LTO makes only one.
A small library with that code aborted under fat LTO with GNU ld, which is the linker on ARM, and with no other pair. The import now replaces the word through which the unwinder finds the routine.
That library then parked its thread with both linkers, with each kind of LTO, and at levels 0 and 3.

## By a control group's count

Each rank ran in a memory control group of its own (version 1), which was read every 3 ms. That counts private pages, the shared pages that the rank touched first, the kernel's own objects such as page tables,
sockets, and the page cache of the files that the rank read or wrote first. It leaves out a neighbour's pool, and here the library's code, which was in the cache already: add up to 12 MiB for the first rank of a machine.
The build was a374fa8b's, and the bounds are given with 7 MiB. All figures are MiB at the fullest rank, less the program's own arrays, and each is a peak by itself.

| ranks, hosts; budget | call; writes, block | private | shared | kernel | sockets | those together | page cache | bound |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 8, 8; 8,300 KiB | wide values; 1e6, 2e3 | 1.2 | 1.1 | 0.3 | 0.2 | 2.7 | | 15.3 |
| 48, 48; 8,500 KiB | even; 2e5, 2e4 | 2.5 | 1.2 | 0.4 | 0.4 | 4.4 | | 16.8 |
| 8, 8; 32 MiB | wide values; 2e6, 2e3 | 7.7 | 13.0 | 0.3 | 1.0 | 22.0 | | 39.2 |
| 48, 48; 32 MiB | even; 5e5, 2e4 | 8.0 | 8.0 | 0.4 | 1.8 | 17.3 | | 40.5 |
| 32, 2; 32 MiB | skewed; 1e6, 2e4 | 4.9 | 14.0 | 0.5 | 1.0 | 19.3 | | 40.5 |
| 4, 4; 256 MiB | wide values; 1e7, 2e4 | 68 | 100 | 0.7 | 3.1 | 170 | | 265 |
| 8, 2; 256 MiB | skewed; 2e7, 2e5 | 37 | 130 | 0.9 | 1.0 | 168 | | 278 |
| 4, 4; 256 MiB | gather; 2e7, 2e6 | 39 | 125 | 1.1 | 1.9 | 166 | | 416 |
| 4, 4; 32 MiB | deposit; 2e7, 2e4 | 6.9 | 12.8 | 0.9 | 1.3 | 19.8 | | 40.5 |
| 4, 4; 32 MiB | interpolate; 1e7, 4e5 | 12.0 | 6.0 | 0.6 | 1.8 | 20.1 | | 69.5 |
| 4, 2; 32 MiB, stored | even; 4e6, 1e6 | 69 | 13.5 | 0.6 | 1.5 | 84 | 60 | 131 |
| 4, 4; 256 MiB, stored | even; 1e7, 4e6 | 319 | 108 | 1.5 | 2.7 | 431 | 227 | 629 |

**Nothing that a rank holds passed the bound, but a stored job's group did**, with peaks of 144 and 656 MiB, by the page cache of its store. At most 3.6 MiB of that were dirty.
With each group limited to its bound and the program's arrays, the kernel dropped the cache, no rank was killed, and the jobs took 1.4 and 3.7 s, for 1.4 and 3.6. Version 2 of control groups and slow disks were not tried.

## Particles

`deposit` and `interpolate` still take memory beside the bound, and promise 35 says how much. To keep their bitmaps within the slack, particles beyond some count would have to go without stencils, which is
[1.3 to 2.7 times as slow](deposit.md). The gathers of an interpolation would have to shrink to a sixteenth. Two bits are a hundredth of a particle of three doubles.
