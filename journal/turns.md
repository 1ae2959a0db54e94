# What a turn costs

**Decision.** A waiting rank polls its rings and sockets between turns, a call blocks signals once, small allocations come from the engine's own free lists,
and a small input's pages lie together. **The bars are missed:** a tiny bare round takes about 3.2 times MPI's time, where 1.25 was the aim.
What is left is not system calls or the allocator. It is 61,000 distinct instructions that run cold, and rank 0's 22 writes to sockets in turn.

| option | what it gained by itself | verdict |
|---|---|---|
| Polling between turns, signals once a call, no waking of an engine that is awake, free lists under the heap's lock | Timed only together: 378 µs to 272 back to back, on a busy machine. Nothing clear when cold | kept |
| A small input's pages together; a page table that clears only what it uses; no queue for empty lists | The first quantum on `1x32`: 380 µs to 140, of which a quarter may be the faster machine | kept |
| Prefetching a ring's lines; one fence for all rings before a sleep | On `1x32`, in the same runs: 31 sends 50 µs to 28, and waking the rings 33 to 15 | kept |
| Passing an outcome on before ending the round | By the timeline, 35 µs for each level of the tree on a busy machine. Not raced | kept |
| Free lists that are the engine's, with no lock; the deciding rank takes its last turn itself | `1x8` 620 µs to 550 and `4x2` 960 to 910, on a busy machine, with other changes of the day between | kept |
| A late rank dozes for a millisecond through its host's early messages | 32 bound ranks that compute 1 to 2 ms: a step of 3.15 ms takes 2.73. With no skew it **costs** 20 µs of 345, and the slowest 1% take twice as long | kept, above 4 ranks a host |
| Each check of the store in one call; expired blocks removed while the next round waits | About 25 system calls fewer. Not timed | kept |
| A read polls, and an idle engine asks for a 100 µs time slice | One remote cell, all cores computing, busy machine: 116 µs to 67, and the slowest 1% 2,651 to 212. A second pair of runs: 122 to 66, and 341 to 234 | kept |
| Linking the round's 583 hottest functions side by side | 980 and 1,020 µs, against 1,020 and 970 | no |
| One code generation unit | All crates: 940 and 910 against 1,020 and 970. Those outside the data path: 810 and 750 against 780 and 770. A build takes 80 s for 47 | no |
| Those crates compiled for size | 890 against 775 | no |
| Prefetching all 6,700 lines of the round's code as the call begins | 570 to 540 on a busy machine | no |
| Caching the process id in a page that a fork wipes; keeping block files open | Calculated at under 1 µs, and about 20 µs for several descriptors | not built |

## The counts

`bench/counts.py`, for rank 2 of 4x2. The tools slow the rank, so timers and limits are looked at more often than otherwise.

| a round | bare: before | after | stored: before | after | the trial, bare |
|---|--:|--:|--:|--:|--:|
| system calls, without polls | 87 | 34 | 194 | 112 | 5 |
| of them for signals | 51 | 4 | 51 | 4 | 0 |
| allocations | 188 | 150 | 276 | 269 | 0 |
| calls of the heap, growth included | 205 | 16 | 316 | 34 | 0 |
| instructions | 744,000 | 595,000 | 988,000 | 763,000 | 126,000 |

Back to back on a busy machine (`bench/short.*`, 4x2, bare, three runs), a round took 267 to 336 µs from C before. It takes 180 to 218 from C, 218 to 232 from Fortran, and 362 to 387 from Python,
whose ranks spend longer between rounds.

## Where the time goes

Microseconds on quiet machines with 32 AMD cores, from a record of each turn that was patched in. Single runs of 80 to 100 steps, before the day's changes to the first pass and the tree.
The two columns are from two machines of which the second was faster, so compare the multiples. The release's were 3.7 and 4.5.

| `bench/run`, bare | after the first changes | MPI | after all | MPI |
|---|--:|--:|--:|--:|
| `8x2 0 halo 1e3 5e4` | 1,020, 970 | 290, 280 | 780, 770 | 230, 240 |
| `1x32 0 storm 1e3 5e4` | 1,160 | 290 | 680 | 210 |
| `8x2 0 storm 1e3 5e4` | 1,130 | 540 | | |
| `8x2 0 halo 1e3 5e4`, stored in memory | 1,440 | 290 | | |

The worst steps took 2.8 to 12.9 ms, and MPI's 4.3 to 20.2. In one run of 18 ours was over twice MPI's.

| `8x2 halo`, one round near the median | until |
|---|--:|
| into the engine | 30 |
| the input is partitioned and lent | 110 |
| the host's entries are on the wire | 185 |
| rank 0 has all counts, and has written 7 totals | 335 |
| the blocks are finished, and rank 0 has all votes | 405 |
| it has written to 4 voters, and has 2 answers | 480 |
| it has written to 11 sockets | 620 |
| the last rank has returned | 685 |

A write to a socket takes 11 to 14 µs here, since the sender also runs the receiver's side of TCP. So **rank 0's writes alone take about MPI's whole time**, and that is the roofline of this commit.
Below it lie: no totals, no second append for Raft's commit index, and a host's ranks sharing the writes.

## Wrong guesses

**That the counts were the cost.** Cutting system calls by three fifths and the heap's by nine tenths took a third off rounds that follow each other at once, and a tenth off the yardstick's,
which does other work between rounds as a real program does. To see why, the yardstick warmed one thing before each timed step (4x2 halo, busy machine):

| before the step | µs |
|---|--:|
| nothing | 570 |
| the round's code is prefetched into the cache | 530 |
| a round of another world: the code has run, the data is cold | 370 |
| a round of the same world | 330 |
| (MPI, whose barrier has just run its code) | 150 |

Code that has not *run* lately costs 200 µs, and having it in the cache recovers only 40. We take the rest for branch prediction and the instruction TLB; the machines have no counters to show it.
A round runs 61,000 distinct instructions in about 1,000 functions, on 6,300 cache lines and 550 pages, and the profile is flat. Of the lines, the data path has 31%, the standard
library 22%, the runtime 13%, the node 10%, and the commit with Raft 11%. So the bar needs a round with a few times fewer distinct steps, and no compiler flag gave that.

**That the first quantum on one host was the 31 messages.** It was the pool. Each reader's 30 entries lay in a stripe of their own, 2 MiB from the next, and opening a stripe cleared up to 16 KiB of the page table.

## Not done

A host's ranks still speak through a channel for each pair, with headers, checksums and acknowledgements: about 5 µs a peer, so 150 of the 680 on `1x32`. Flags in shared memory would remove that.
A round still builds its stages anew. The short time slice needs Linux 6.12; on 6.6 to 6.11 a read can still wait for a tick.
