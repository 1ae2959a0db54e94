# Short rounds and local writes: where each aim stands

**Decision.** The protocol and the build stay as they are, and **nearly all the aims below are missed**. A tiny round has no large item left to take out: its time is that of running
6,900 cache lines of code once, and of the root's writes to sockets. Only the compiler shortened all of that at once, at a price that we did not pay. What is kept helps jobs of many ranks.

| option | by itself | verdict |
|---|---|---|
| Profile-guided optimisation, trained on tiny rounds | `4x2 halo 1e3`: 17 to 23% less in five bare races, and 17% stored | Not shipped. A profile names functions by hashes of the compiler and the dependencies, so other builds would silently lack the gain. Untrained paths count as cold. |
| Fat LTO, and one code generation unit | 8 to 15% less in six races | Not taken: [the build](build-times.md) is longer still. |
| One unit alone (*Compile each crate of a release as one unit*) | [A tenth less](#one-unit-on-a-quiet-machine), and next to nothing on large rounds | Removed: installing took 138 s for 68. |
| **A tiny input may always send a host 64 entries without a plan** | `32x8 calm 1e3` on 8 cores, stored: 106 and 103 ms became 89 and 76. That build also had the next two rows, and the day's other changes | Kept. A hot spot still gets its plan. |
| **Moves are indexed by owner, connections by rank, and ways by host** | Simulated `256x8 storm 1e3`: those three look-ups took 4.2 ms a host and round, and take 1.5 | Kept. |
| **The run queue is read every 16 ms, and the timer is set only if it changes** | They were 6% of the samples in `32x8 storm 1e3`. Not raced alone | Kept. |
| **The heap's reserve is touched, not filled** | A millisecond less in each of a large job's rounds 3 to 5. Round 2 still pays 7 ms for the pages | Kept. |
| Callers spin through tiny rounds that have a plan (*Let a caller spin through a tiny round that has a plan*) | 64 real hosts of 8 ranks: 218 and 180 ms, against 219 and 172 | Removed. **Our wrong guess** was that it would gain the third that it had [for a halo](chain-of-waits.md). |
| Standing peers, with counts on the votes | Calculated: 90 to 140 µs of 840 | [Not built.](counts-beside-entries.md#why-not-standing-peers) |
| Flags in shared memory | Calculated: 100 µs of 700 on `1x32` | Not built. |

Unless it says *quiet*, a figure is from 8 cores of a busy Zen 5 with AVX2, one rank pinned to each. A profile is one run, with spans patched into about 70 functions, and gives medians over rounds.
The *trial* is a program in C with exact sums, checksums and a commit, and no recovery.

## Tiny rounds, bare

`bench/run 8x2 0 halo 1e3 5e4` and `storm`: 3.2 to 3.6 and 1.9 to 2.1 times MPI's time, quiet. The aim was 1.25.

**Profile.** [The timeline](counts-beside-entries.md#the-critical-path) is rank 0's own work. Callgrind counts about 550,000 instructions there for a round of `bench/short.c`. Rounding, clearing, copying and adding are a third.
But time follows the distinct lines of code, at 60 to 80 ns each:

| of 6,900 lines | data path | runtime and links | std's collections and drops | node | commit and Raft | encoding | channels | others |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| | 28% | 17% | 17% | 9% | 10% | 6% | 4% | 8% |

With the library code that it calls, no function has over 220 lines: taking in a message of Raft's. Dropping the stages has 204, and making them 225. A rank makes about 25 system calls beside its polls, of which six move messages.

**Roofline.** The trial takes 1.0 and 0.7 times MPI's time, in three hops. Under our commit, rank 0 writes to 18 sockets in turn at 10 to 14 µs each, which is 0.8 of MPI's time by itself.
The source must work before that, and the merger between. So this protocol cannot reach 1.25 on halo with any code.

**Other designs:** the table above, and those of [turns](turns.md), [counts-beside-entries](counts-beside-entries.md) and [small-rounds](small-rounds.md).

### One unit on a quiet machine

32 AMD cores, three runs of each in turn. The second build also touches its reserve.

| | many units | one |
|---|---|---|
| `8x2 0 halo 1e3 5e4`, µs: bare; stored; MPI | 900, 910, 810; 1,340, 1,340, 1,240; 280, 250, 250 | 810, 820, 790; 1,190, 1,190, 1,170; 250, 260, 260 |
| `storm`, the same | 990, 1,010, 910; 1,350, 1,380, 1,350; 490, 490, 470 | 970, 890, 880; 1,370, 1,230, 1,260; 500, 470, 480 |
| `1x32 0 storm 1e3 5e4`: bare; MPI | 820, 810, 770; 280, 260, 270 | 750, 690, 730; 280, 240, 240 |
| `bench/throttled 8x4 0 storm --writes 5e6 --cells 3.2e7`, ms | 330, 286, 285 | 298, 283, 277 |
| `4x4 1000 storm --writes 4e6 --cells 3e7`, the job's user seconds | 31.7, 30.1, 29.4 | 30.1, 29.4, 28.9 |

## Tiny rounds, stored

4.8 to 5.4 and 2.8 to 2.9 times MPI's time, quiet. The aim was 2.

**Profile.** On `4x2 halo`, 1,330 µs against 930 bare. The last rank votes 280 µs later, and the commit takes 100 longer. On rank 0:

| a stored round adds | µs |
|---|--:|
| four checks that the store's path is intact | 49 |
| opening, writing and syncing two block files | 57 |
| erasing two expired ones | 39 |
| encoding the block, and its labels | 40 |
| two saves of the state | 27 |

The rest is the copy's hop, and waiting for the slowest partner. There are about 100 system calls, of which 10 write, 4 sync, and most others check something that a promise relies on.

**Roofline.** The trial stores for 40 µs more than bare, with one sync and no checks. Ours cannot be faster than the bare round, which is over the aim already on halo, and at it on storm.

**Other designs:** [the engine writes a store in memory itself, and a spinning store thread lost](small-rounds.md#what-lost); [fewer calls for each check, and files that stay open](turns.md);
[opening the files while totals are awaited](counts-beside-entries.md#the-other-changes). One sync fewer can lose a commit.

## One host

`1x32 0 storm 1e3 5e4`: 2.9 to 3.1, quiet. The aim was 1.25.

**Profile.** On `1x8`, a round of 580 µs has made its stages at 90, lent its pages at 140, its last vote at 370, and its outcome at 500. Proposing to Raft takes 37, and nothing else over 25.
On `1x32` the messages of 31 peers [add up to 200](counts-beside-entries.md#the-other-changes).

**Roofline.** The aim is 330 µs. Were every message free, about 550 would be left: twice MPI's time.

**Other designs:** flags in shared memory, above; a small input's pages together, prefetched rings and dozing, in [turns](turns.md).

## A halo of 1e5 writes

`8x2 0 halo 1e5 5e6`: 2.4, quiet. The aim was 1.6, which storm meets.

**Profile.** On `4x2` with blocks of the same size, 3,530 µs against MPI's 1,390. Partitioning takes 500, adding 370, rounding 410, and the copy to the caller's array 250.
A rank polls for 830 to 970: half for the totals, and half for the slowest rank and the commit. The rest is a tiny round's cost.

**Roofline.** Those four passes and a tiny round make 2,450 µs, or 1.75 times MPI's time. By calculation MPI moves 7 MB through memory, and we move 14: the input, the pool, the kept block and the output.

**Other designs:** [tables in place of the pool](own-writes.md#what-failed) gained nothing at 0.3 writes a cell. [No plan](counts-beside-entries.md#the-other-changes) and
[an output that passes the cache](own-writes.md#memory-is-the-limit) are kept. [Rounding into the output](callers-output.md) would show a part of a failed round.

## Mesh and unstructured

`8x4 0 mesh 5e6 3.2e7`: 2.3, quiet, against an aim of 1.5. `unstructured`: about 2.0 against 1.8.

| profile, ms, 8 ranks | MPI | round | adding: median rank; slowest | rounding | copying out | commit |
|---|--:|--:|--:|--:|--:|--:|
| mesh | 11.7 | 26 | 15; 21 | 1.9 | 1.0 | 0.5 |
| unstructured | 33 | 61 | 31; 52 | 2 | 1 | 1 |

Here the round is its slowest rank's loop. With 32 ranks it is memory instead. A job's rounds 2 to 5 fill fresh blocks, and took up to 37 and 74 ms.
[own-writes](own-writes.md#the-roofline-and-where-the-time-goes) has the **roofline** in instructions, and [in bytes](own-writes.md#memory-is-the-limit): 132 MB to a plain loop's 106. It also has the **other designs**, among them 24 loops in a model.

## Patterns

`TASK=pattern`, against PETSc. The aim was 1.25 for both.

| profile, `4x2` | PETSc | round | where it goes |
|---|--:|--:|---|
| `mesh 1e5 8e5`, µs | 470 | 1,490 | replaying and adding 290, rounding 50, copying out 80. The rest is a tiny round's cost. |
| `graph 5e6 8e6`, ms | 69 | 116 | replaying 21, combining and cutting 16, the aggregator 12, adding 9, rounding and delivering 14, waiting 21 |

**Roofline.** For mesh, an empty round takes twice PETSc's whole time, so the miss is that of tiny rounds. For graph, [with all repeats added for free](patterns.md#summing-repeats-before-they-are-put) we took 1.26 times PETSc's.
That page has the **other designs**: leaves, segmented sums, and a table of hot cells. [Picking own values into the tables](own-writes.md#each-change-by-itself) is kept.

## Local writes into a box

`bench/local.c` with `4e6 64`. The aim was 2.5 times a plain loop. On one busy core these three meet it. On a quiet Zen 3 an earlier loop took [1.7 to 3.5](own-writes.md#figures).

| by `perf` | plain; ours, ns | adding | splitting | zeroing tables | rounding |
|---|--:|--:|--:|--:|--:|
| random, 1 component | 3.8; 7.3 | 52% | 22% | 6% | 14% |
| sorted, 1 | 1.0; 2.5 | 53% | 24% | 15% | 4% |
| random, 3 | 9.9; 15.4 | 53% | 31% | 5% | 4% |

Most of the zeroing is part of adding. [The **roofline**](own-writes.md#the-roofline-and-where-the-time-goes) is 13 instructions to the plain loop's 5, so in the cache the aim is the limit itself.
[The **other designs**](own-writes.md#what-failed) are there too.

## Eighty hosts

A tiny bare halo with 10 ms a hop took 133 ms, where the aim was 80. All 80 ranks shared 8 cores with a program that held each frame for 10 ms, since the kernel had no netem.

**Profile.** The mean rank read its input for 0.7 ms, waited 55 for its totals, and 71 for the outcome. That is ten hops: counts up two and totals down two, votes up two, the log's two, and the outcome down two.
The benchmark's ranks also start up to two hops apart, since its barrier is a round.

| hops, and so the **roofline** | design |
|--:|---|
| 14 | a tree of arity 8, as it was |
| 10 | [a tree of two levels](flatter-tree.md): kept |
| 8 | [counts beside the entries](counts-beside-entries.md): built, and slower on real hosts |
| 7 | standing peers: not built |
| 6 | a flat tree, in which rank 0's messages grow with the hosts |
| 5 | standing peers and Paxos Commit, as in the trial: 54 ms |

## A tiny storm on 256 real hosts

It took 0.25 s, where the aim was 0.1. The mean rank waits 50 ms for the plan, exchanges for 83, and commits for 54. That is about 17 hops, each of which waits for the slowest host.
In the simulator a host's eight nodes compute for about 20 ms of such a round, since with 24 cells a rank nearly each write has a bucket of its own.
In a storm of 4e5 writes the wait for the plan is 0.25 s of 1.25. Making it is not the cause: for 256 hosts that takes 18 ms here, and shrinking a summary 10.

We weighed letting that tiny storm set off too, by counting a bucket as no more than its cells. It would serve only blocks of a few dozen cells, and was not built.
