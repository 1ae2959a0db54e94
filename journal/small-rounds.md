# Small rounds

**A rank sets off without a plan if it stays within its share of 8,192 entries a link, or of 524,288 if the link is known to be fast** (`exchange/source/early.rs`).
It samples only if it then needs a plan. Its caller drives the round, and spins, for up to 12 ms, or [longer between machines](chain-of-waits.md). Each round is still agreed in the log.

## The early start against its absence

Median milliseconds, bare, as ranges over three runs on a virtual machine with 32 AMD cores. The builds of a row took turns in one `bench/run`, by `BUILDS`.

| option | `8x2 0 storm 1e3 5e4` | `1x32`, the same | `8x2 0 storm 1e5 5e6` | at 2,500 Mbit/s | at 5,000 |
|---|--:|--:|--:|--:|--:|
| never early | 1.37-1.47 | 1.34-1.43 | 11.4-12.1 | 12.4-13.2 | 11.4-12.2 |
| 8,192 entries a link (084ee83) | 1.03-1.09 | 1.13-1.24 | 12.0-12.4 | 12.2-13.4 | 11.6-12.6 |
| and on a fast link, 12 ms at its measured rate (last in 8429b0b) | as above | as above | 15.0-23.0 | 13.1-14.6 | 12.6-14.4 |
| **and on a fast link, 524,288 entries** | as above | as above | 12.8-16.2 | 13.6-15.9 | 14.2-14.8 |
| 4922cfc, which has the 12 ms | 1.00-1.05 | 0.95-1.01 | 9.9-14.2 | | |

The early start gains a quarter on tiny rounds, and stays. The measured rate went, with its fitted 12 ms. **Our wrong guess** was that this table condemned any larger share.
Seven builds in one job disturb each other, and races of two or three told otherwise. Each figure is one run:

| | 4922cfc beside it | ms |
|---|--:|--:|
| `8x2 0 storm 1e5 5e6`, 8,192 entries | 12.6, 12.5, 9.1, 9.3 | 12.1, 12.6, 11.0, 11.5 |
| the same, 524,288 on any link | 21.8, 10.7, 11.2, 8.3 | 13.3, 8.1, 8.3, 8.0 |
| the same, 8,192 entries, spinning for 4, 12 and 50 ms | | 15.3, 10.9, 11.0 |
| `64x4 100 halo 1e3 5e5`, early and never | 18.5 | 18.0 and 19.4 |
| `64x4 100 bricks 1e4 5e5`, early and never | 25.0 | **30.2** and 23.0 |

So a fast link keeps a larger share, and the spinning its 12 ms. The rule as it stands was timed only in the first table, and at 2,500 and 5,000 Mbit/s it loses 10 to 25% to a plan.
We don't know why `bricks` was slower early; a round without a plan sends its entries unencoded on a link of unknown speed.

**Tiny rounds had become slower than 4922cfc's,** by 5% on `8x2` and 20% on `1x32`. On `1x32`, `perf` showed a fifth of the library's samples in scans of every source's lists,
which each idle turn made for each stage. An inbox now counts what waits (8429b0b). They are **still slower**: 0.93 and 1.07 ms against 0.87 and 0.97 on `8x2`, and 1.04 and 1.13 against 0.93 and 0.98 on `1x32`.

In the simulator, with 64 hosts of 4 ranks, stored, and hops of 3 to 6 ms, a round without a plan saves only one or two of about a dozen hops. The counts go up and down the tree in any case.

| simulated ms | early | `COSCATTER_POLICY=direct`, which waits for an empty plan |
|---|--:|--:|
| halo, 100 writes | 62 | 63-67 |
| bricks, 5,000 writes | 61-63 | 68-69 |
| storm, 100 writes: some ranks set off, and the plan moves a range | 88-110 | 72-74 |

## Who is near

**A rank's neighbours are the few hosts that it wrote to when a plan last counted them.** Each report names up to 32 hosts, the survey adds up the ranks that name each,
and the plan brings back the most. Local input then shares a neighbour's link with that many ranks, and not with all.

| option | verdict |
|---|---|
| The next host on either side | Until 8429b0b, and the guess before any count up to f0a14ea. A 3-D grid had a plan in every round that exceeded one share in all the ranks. |
| Any few hosts, judged by each rank alone | Unsound. It also describes everybody writing to one hot host. |
| What a rank sent when the plan last moved nothing | Weighed. A hot spot that grows slowly is sampled a few ranks at a time, and each few look harmless. |
| **Count the ranks that name each host** | Built. The shares add up by construction. It costs a report two or three bytes a host. |

A round in which some rank writes widely, or all write to one host, leaves the neighbours as they were. So a reduction between two steps costs nothing.
A corner that a rank had not written to can still call for a plan, and is a neighbour from then on. With `bricks` a host sends 61 frames in the mean and has 30 peers, at 256 hosts as at 1,000 (`counts.rs`).

Two mistakes showed in count 4. Giving the larger share to *any* input let the hot host's neighbours go unsampled in a storm: up to 1.20 at 64 hosts, from 1.12.
And at 256 hosts and 5,000 writes, the count had held only by the luck of its draw since [thin traffic was gathered](ending-an-exchange.md): a third of the rounds exceeded 1.15 before this change too.
A host's few entries for a single hot cell went unmerged. Merging them took the median of ten rounds from 1.15 to 1.10, but **two of the ten still reach 1.18**.

# Earlier: a share by the link's speed

## Where the bars stand

Milliseconds on a quiet virtual machine with 32 AMD cores: the median, and in brackets `p99_s`, which for 100 steps or fewer is the worst.
*Before* is e747955, raced in the same run. The bars are multiples of MPI's time.

| `bench/run` | steps | before | after | MPI | multiple | bar |
|---|--:|--:|--:|--:|--:|--:|
| `8x2 0 storm 1e5 5e6`, bare | 80 | 13.2 (24) | 7.9 (25) | direct 5.3 (19) | **1.49** | 1 |
| `8x2 0 storm 1e3 5e4`, bare | 250 | 0.92 (5.9) | 0.86 (7.5) | host 0.46 (9.9) | **1.87** | 1.5 |
| the same, stored | 250 | 1.19 (7.0) | 1.10 (6.6) | host 0.46 (9.9) | 2.39 | 2.5 |
| `1x32 0 storm 1e3 5e4`, bare | 200 | 0.79 (1.7) | 0.70 (9.1) | direct 0.25 (19) | **2.8** | 2.5 |
| `64x4 0 halo 1e3 5e5`, bare | 30 | 11.0 (14) | 11.0 (20) | local 7.1 (16) | 1.55 | 2 |

Three are missed. The stored row and `1x32` lie near their bars: an earlier run of nearly the same code gave 2.39 and 2.5, and one before that 2.7 and 2.6.
The slowest 1% take about ten times the median, and MPI's do too. We have not found out why.

100 writes a rank into 4.8e8 cells took 1.31 ms bare and 1.99 stored, against 0.90 and 1.29 into 5e4. That is 1.5 times, and the bar is 2
(`bench/run 8x2 0 storm 1e2 5e4 200 coscatter coscatter-bare coscatter-vast coscatter-vast-bare`, with the first version of the rule).

## Where the time goes

From a record of every frame and turn, patched in. Microseconds from the first call until the last rank gets there, as medians over rounds, all bare:

| | 8x2, 1e3 | 8x2, 1e5 | 64x4, halo |
|---|--:|--:|--:|
| called | 36 | 26 | 3,220 |
| handed its pages over | 166 | 2,150 | 3,370 |
| has all its entries | 400 | 5,990 | 6,730 |
| voted | 458 | 6,570 | 6,890 |
| rank 0 has a majority of the log | 681 | 6,750 | 7,230 |
| returned | 885 | 7,000 | 11,170 |

- **At 1e3 the exchange takes MPI's whole time, and the commit as long again.** That is four hops between hosts and two within one, and rank 0 writes to eleven sockets in turn, at 10 µs each.
  The profile is flat, since everything is cold: no function of the first pass takes a seventh of it, and the allocator takes over a quarter. The bar needs a commit of fewer hops, which we did not build.
- **At 1e5** the median rank votes at 5.4 ms and the last at 6.6. The yardstick then copies the block, for about a millisecond that MPI does not spend.
- **With eight ranks a core,** entering and leaving take 7 of the 11 ms.

## The rule for fast links, since removed

Each rank has a share of what a link takes while a plan is made: 8,192 entries on a slow or unmeasured link, and 12 ms at the measured rate on a fast one, up to 524,288.
The shares add up, so the ranks that set off cannot overload a link together. Input that stays within the next host on either side gets a larger share, since few ranks can claim it.
Early pages are lent like any others. They are copied only if a plan then moves something, because their readers may not have heard of it.

The price is skew on fast links. On storm at 1e5 the busiest link takes 1.4 to 1.7 times the mean, where a plan gives 1.05. The round is still shorter: 12.6 ms against 14.0 at 2,500 Mbit/s,
and 11.0 against 13.3 at 5,000. At 1,000 Mbit/s there is a plan as before. So a jump is caught in its own round only where that saves time.

| option, on `8x2 0 storm 1e5 5e6` | ms | multiple of mpi-direct |
|---|--:|--:|
| always a plan, and the engine's thread sleeps between messages | 13.2 to 14.2 | 1.9 to 2.5 |
| always a plan, and the caller drives | 9.6 | 1.75 |
| never a plan, and the thread sleeps | 9.6 to 13.0 | 1.5 to 1.75 |
| 5 ms of a fast link, and the thread sleeps: only some ranks set off, and what they send is void | 16.1 | 2.2 |
| a hot owner counts its own entries in full, and alone calls for a plan (5b951af, mended in 5facedd) | 11.3 to 11.6 | 1.7 to 1.9 |
| **the rule, and the caller drives** | 7.8 to 7.9 | 1.5 |

A round in which only some ranks set off is the worst, so the rule must give ranks with like input the same answer.

## What else was tried

- **Leaving a rank's own host out of the rule** (2649258, mended in 5b951af). A hot host's ranks then set off unsampled. At 64 hosts its link took 1.13 to 1.17 times the mean; now it takes 1.08.
- **Sending the first index with the first pieces** (2649258, removed in fa1eb38) saves a stored round one write to a socket, too little to show in its time.
  The simulator's scene of a twin that begins its old epoch late then no longer reached that epoch. We did not find out why.
- **Fetching pages before they are written** took the vector loops of the first pass at 1e5 from 850 µs to 660. Kept.
- **One code generation unit** gained 3% at 1e3. Not kept, for the longer build.
- **Not tried:** leaving out the totals where every merger has heard from every host, which costs rank 0 70 µs, and overlapping the log's round trip with the votes.

# Earlier: the first data path

The head start that follows has been replaced by the rule above.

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
