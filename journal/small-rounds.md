# Small rounds

A round of 1,000 writes a rank moves next to nothing, so its time is a chain of messages. At first there were about
14: the survey up the tree, the plan down, the exchange, the votes up, the log, and the outcome down. The bars are 3 times the
best MPI's time when bare, and 5 times when stored.

```
cargo xtask install --prefix target/prefix
PKG_CONFIG_PATH=$PWD/target/prefix/lib/pkgconfig bench/run 8x2 0 storm 1e3 5e4 200 coscatter coscatter-bare mpi-direct mpi-host
```

Median milliseconds on a quiet virtual machine with 32 AMD cores, as ranges over runs. Below the second, each
row is three runs, taken alternately with its neighbours.

| version | bare | stored | best MPI |
|---|---|---|---|
| the engine sleeps between messages | 3.1-3.9 | | |
| it spins while rounds are brief | 2.6-3.1 | 3.3-3.9 | 0.45-0.52 |
| the same, at 7739086 | 3.03-3.08 | 3.50-3.59 | 0.47-0.50 |
| the waiting caller drives the engine (5e8cbbe) | 1.42-1.52 | 1.90-2.10 | 0.47-0.51 |
| the same, at f28897c | 1.40-1.54 | 1.94-2.15 | 0.47-0.51 |
| a head start for small inputs (368203e) | 1.25-1.34 | 1.55-1.67 | 0.47-0.51 |
| the engine's thread stays asleep (7a681cc) | 0.96-1.06 | 1.29-1.36 | 0.47-0.51 |

So bare rounds went from 3.0 times MPI's time to 2.0-2.1, and stored ones from 4.1-4.2 to 2.6-2.7. Later we ran
f28897c and 263eaa6 in turn, three times each, on other sizes too. As multiples of the best MPI's time in the same run:

| run | bare: before | after | stored: before | after |
|---|---|---|---|---|
| `8x2 0 storm 1e3 5e4 200`, against all four | 2.83-3.00 | 1.92-1.96 | 4.33-4.57 | 2.79-2.83 |
| `8x4 0 storm 1e3 5e4 50`: no core to spare | 3.19-3.35 | 1.94-1.98 | 4.46-4.71 | 2.76-2.84 |
| `16x4 0 storm 5e2 5e4 30`: two ranks a core, against mpi-host | 2.20-2.34 | 1.77-2.03 | 2.60-2.81 | 2.02-2.18 |
| `8x2 0 storm 4e3 2e5 50`: too large for a head start | 2.84-2.97 | 2.52-2.65 | 3.87-4.13 | 3.31-3.49 |

## Why spinning was not enough

Rounds that follow each other at once took only 0.9 ms (`bench/throttled 8x2 0 storm --writes 1e3 --steps 300`).
The yardstick pauses between rounds, as a real program does, so each round begins by waking 16 engines and ends
by waking 16 callers. We patched in a record of the time and the core at each stage. On a busy machine, the 16
engines began their exchange on just 2 cores between them. Those kernels pack threads that seldom run onto few
cores, and engines that share a core spin in each other's way.

The caller has no such trouble: it was computing a moment ago, on a core of its own. So it now takes the engine
(`engine/helm.rs`) and turns it until its answer comes, for at most 4 ms. After that, or when nobody waits, the engine's
thread does as before. With this the record shows 16 cores, and one wake-up a rank.

What that needed:

- The thread sleeps without the lock. If it slept with the lock, the caller
  would have to wait for the very wake-up that it is there to avoid.
- A caller's thread may flush subnormals or trap on NaNs, so the engine sets the default floating-point
  environment while it runs (`engine/floats.rs`). Its own thread had been inheriting the caller's all along.
- One slow round used to stop the spinning, which made the next slow too. Now it takes three, and after 32 the
  spinning is tried again. This was not measured apart from the rest.

On a lightly loaded machine with 32 Intel cores the change gained nothing: 0.92 ms before and 0.91-0.95 after,
against MPI's 0.30. The second table above has a job with more ranks than cores, but only from after this change.

## Where the time went then

The same record, on the Intel machine, in microseconds from the first call (medians over 200 bare rounds):

| stage reached | first rank | last rank |
|---|---|---|
| called | 0 | 19 |
| sampled | 50 | 91 |
| has the plan | 220 | 399 |
| voted | 571 | 669 |
| has the outcome | 777 | 864 |
| returned | 827 | 899 |

The exchange is about 270 of these, which is MPI's whole time. The survey and the commit take the rest.

We guessed that sampling and moving ranges were a large part. They are not: with `COSCATTER_POLICY=direct` a round
took 0.91 ms against 0.95. The plan takes 180 microseconds to reach all ranks, probably because rank 0 writes to
seven sockets in turn. Sending data before the plan comes could save up to 300 (calculated from the table). But
the survey is also what proves that all ranks made the same call before any of them reads a peer's data.

## A head start

One way is to reuse the last plan. But a program may well follow a small field with a large one, and the ranks must
then agree to stop reusing it, which is a survey again. So we overlap the two instead (`node/head_start.rs`). A rank
with few writes sends them straight to their owners at once, and its report goes up the tree meanwhile.

- Each message bears the sender's whole call, and a rank reads only those that bear its own.
- A block needs word from every host, and that needs all the host's ranks. So nobody finishes, stores or votes
  unless all went ahead with one call. That fails for a rank with an empty block, so such layouts get no head start.
- If all reports say so, rank 0 sends no plan. Bad input and unequal calls fail the round as they always did.
- If any rank has many writes, a plan comes, and the others begin again. That is why they send a *copy* of their input.
  They are not sampled, so the plan does not know their writes.
- Data can outrun the last round's outcome, so a rank keeps what comes for the next round.
- Only a round that follows a commit has one. Otherwise each retry would queue more data for a rank that is away.

The simulator passed 20,000 seeds. It fails within 20 without the keeping, or without the rule on empty blocks.
Nothing failed when ranks read messages of any call: the survey still stops such a round, and only the fault that it
names is at risk. The outside check's inputs were seldom small enough to finish a head start, so it has two more jobs
(`cargo xtask chaos --seconds 30 --testbeds 2 --seed 2000000`).

**How small is small?** With no plan, all the writes may cross one link. The first limit was 65,536 values in the
whole job. Milliseconds before and after, at each limit, two runs each on a busy machine
(`bench/throttled 8x2 MBIT WORKLOAD --writes WRITES --steps 30`):

| | 4,096 writes a rank: before | after | 2,048: before | after |
|---|---|---|---|---|
| storm, unthrottled | 1.9, 13 | 1.4, 1.4 | 1.3, 1.4 | 0.9, 0.9 |
| one-block, 1,000 Mbit/s | 1.7, 1.6 | 2.7, 2.6 | 1.5, 1.4 | 1.0, 1.0 |
| storm, 100 Mbit/s | 4.5, 4.6 | 5.3, 5.3 | 2.6, 2.1 | 2.9, 2.9 |
| one-block, 100 Mbit/s | 1.7, 1.8 | **17, 17** | 1.4, 1.3 | **3.2, 3.1** |

So the limit is 32,768, and skewed rounds just under it still lose a millisecond or two on the slowest links. The
testbed lets a burst of 128 kB pass at once, so a real link that slow would lose more. At 2,048 ranks the limit is
16 writes a rank: this helps small jobs, and does next to nothing for large ones.

**A rank can see a crowd coming** (9d97600). It now waits for the plan if one other host would take over 8,192 entries, were all ranks to write
as it does, and that is twice an even share. Only distinct cells count, so a few scalding ones still go ahead. With 2,048 writes a rank, before
and after, in ms, two runs each on a busy machine:

| | before | after |
|---|---|---|
| one-block, 100 Mbit/s | 3.2, 3.2 | 1.6, 1.5 |
| one-block, 1,000 Mbit/s | 1.2, 1.1 | **1.4, 1.3** |
| storm, unthrottled: it still goes ahead | 1.4, 1.4 | 1.6, 1.4 |

The first two rows span other commits too. A rank cannot know the link's speed, since small rounds never fill it. So a fast link now loses
a survey's time where a slow one lost several.

## The thread that woke for nothing

A caller that drove the engine still woke its thread twice: with the request, and at the end so that it could set its
timers. We took that for 40 microseconds, from the record. It was worth 300 on the AMD machine, more than the head
start. Probably the woken thread also took a core from some spinning rank; this was not checked.

Now the thread sleeps on an `epoll` that holds the net's own and a timer (`engine/alarm.rs`). The caller turns both off, and
on again when it leaves. A blocking call does not wake it either, so C's no longer goes through `begin`. An idle
rank uses 0.15% of a core, as before.

Frames are now written before the store's thread is woken, and a small round gives the store all its work at once.
Neither was measured apart.

## What lost

Both were in the same runs as the first table's last row.

| | bare | stored |
|---|---|---|
| the store's thread spins too (f7cc44b, removed in e9e7bf2) | 0.92, 1.18, 0.94 | 1.60, 2.12, 1.62 |
| a head start passes entries on unmerged, as for a fast link | 0.90, 0.95, 0.91 | 1.24, 1.29, 1.24 |

The first was meant to save two wake-ups of the store. Instead twice as many threads spin, and get in each other's
way. The second is `true` for `is_fast()` in `head_start.rs`. Against MPI's time in the same run it gains 3%, and
it sends more bytes, where a slow link is the head start's weak point already.

## What is left

With the head start, on the Intel machine, the last rank has its block after 390 microseconds, and the last returns
after 600. The votes, the log and the outcome are five hops, and rank 0 writes to eleven sockets in turn. The code and
the sockets are cold after the program's own work: a round's first write takes about 20 microseconds, and later ones 5.
