# The gather: sets of slots out, values back

**Decision.** A source stages its indices as it does writes, each with its place in the output, and keeps the pages to itself. It sends only the *set* of slots that
it wants of each tile. An aggregator unites its host's sets, asks once, and gives each source its share of the values. An intermediate is a read-through cache of its
moved ranges. On a slow link the asker awaits only a window of answers. [gather-rounds](gather-rounds.md) has the commit.

| question | chosen | others | why |
|---|---|---|---|
| What does the aggregator see? | a bitmap or list of distinct slots | the lent pages, as in a scatter | it would read them twice, to ask and to answer, and do all its host's work for a hot tile. And a plan now cuts a bitmap, not pages. Reasoned, not raced |
| How do values reach a source? | its own share, over the ring | the host's answer, lent from the aggregator's pool | on `8x4 calm` a source wants a third of that answer. Not built |
| What does an intermediate fetch? | the slots that are new, or all the rest once requests keep bringing new ones | the whole range; only what is asked | the whole is 256 times too much for every 256th cell. Only what is asked is a message to the owner for each host and range |
| Ending | a rank votes when its output is whole, and answers until the outcome | the tally | an asker knows what it lacks |
| Starting before the plan | nothing is ever void | routing again | an owner can answer under any plan, and an intermediate needs no plan to know that it is one |
| Who paces a slow link? | the asker, by the pacer's window | the answerer alone | 1.35 to 1.55 floors against 1.8 to 1.9: below |
| The order of the output | values written over their entries, then tiles of the output filled from runs | `out[place] = value`; a second radix partition | 2 ns a value less than the partition, which gained about 4 on writing directly. Each remains where the one before cannot work |
| The rank's own cells | read in place, a batch behind their prefetch | staged; read at once | `halo` took 6.5 ns an index, against 14.5 at once |

**The [races against MPI](#against-mpi) ran on a quiet machine. All other times here are from one of 32 cores that other work kept at a load of 55 to 190.** There bytes are exact, CPU times fair, and wall times only good for large differences.

## Bytes

The busiest link over the floor, counted in frames, on 64 hosts of 2 ranks with 1e5 indices each and 2.5e6 cells:

| | with a plan | direct |
|---|--:|--:|
| storm | 0.98 | 1.85 |
| zipf | 1.12 | 15.6 |

```sh
cargo test --package coscatter-core --lib busiest_link_stays -- --nocapture
```

The planner is the scatter's, unchanged, with no copies and no remainders. Below 1 is possible since values are coded as runs are, which here saves more than the slots cost.
Values of random bits would take about a tenth more.

## Keeping a slow link full

`TASK=gather bench/run 64x4 100 storm 4e5 2e7` first took 1.86 floors, though its busiest link carried only 1.07.

| change | over the floor | |
|---|--:|---|
| all requests at once, for parts of 8K slots | 1.86 | |
| parts of 32K slots, and one message of requests on each rail | 1.86 | 7% less CPU time. The larger parts stayed |
| answers from the next host on, in place of the order of arrival | 1.94 | stayed, and was not raced again under the window |
| no answers until the host's own requests have left | 1.79 | nine ranks in ten were done at 1.35, and the rest one TCP timeout later. Removed |
| **at most 200, 300 or 450 KB awaited by each aggregator** | 1.35, 1.56, 1.43 | the load rose from 115 to 190 meanwhile |
| **the pacer's window in place of a constant** | 1.54, 1.48, 1.38 | at loads of 190, 180 and 100. 200 KB took 1.51 beside the second |

We guessed at cores and packets, and then at the order of the answers. Each host's inflow over time showed the cause: half of the hosts received nothing but requests for 0.3 s.
A host that had its plan a little late was already answering the early ones. Its own requests then waited for its window and its full queue, and their answers
for the same at the far end. It had to catch up at the end, when everyone sent to it at once, its queue overflowed, and a lost last packet cost 200 ms.

A scatter cannot know what is coming to it, but a gather has asked for it. With a window at the asker no inbound queue can overflow, and early hosts cannot take all the answerers' time.

## Why nothing deadlocks

- A source asks only for what it has room for, so an answer is always taken at once.
- Sources go through tiles in one order and announce how far they are. All wishes of the one furthest behind are due, so its window opens.
- Requests wait under the scatter's credit, which returns as they are answered. Answers have their own room in the outbox.
- An intermediate's requests need no credit and are answered at once. They are for each cell at most once, so a block bounds them.

A rank that has voted may still be asked. If its caller has given up and taken the block back by then, it retracts its vote. That is safe, since the asker cannot have voted.

## Against MPI

Three runs at f96abfc, with misses in bold; [figures-of-0.1](figures-of-0.1.md#gathers-and-patterns) has the set-up. On fast links, `TASK=gather bench/run 8x4 0 W 5e6 3.2e7 3`, bare,
the aim was 1.3 times as fast as the best of mpi-direct, mpi-combine and petsc.

| | calm | storm | zipf | halo |
|---|--:|--:|--:|--:|
| times as fast | **0.94**, **0.93**, **0.91** | 1.56, 1.52, 1.49 | 2.03, 1.80, 1.87 | **1.08**, **1.06**, **1.20** |
| best rival | mpi-direct | mpi-direct | mpi-combine | mpi-direct |

The busy machine had flattered us: there we seemed to beat mpi-direct on calm. We send half of its bytes, but take 68 to 74 ns of processor time an index against its 59 to 63.

On slow links, `64x4 100 storm 4e5 2e7 2` took **2.25**, **1.44** and **1.52** floors, where the aim was 1.4. That is 3.75, 4.80 and 5.62 times as fast as mpi-combine, the better of it and petsc.

## Where a fast link's time goes

Nanoseconds an index in the library, from `perf`, at `4x2 0 calm 5e6 8e6`:

| check, sample and partition | mark slots | list, pick and spread, at all three stages | copies and checksums | values over entries | fill the output |
|--:|--:|--:|--:|--:|--:|
| 2.5 | 0.8 | 2.0 | 1.3 | 1.0 | 1.7 |

These gained nothing: a source's window of 64K or 128K slots, to keep pages in the cache between asking and writing; prefetching the block in the answerer;
and reading a page at four points in turn, so that the second partition's entries would not wait for one cursor, which lost 0.6 ns.

## What is left

- **Tiny gathers keep to the rails**: a request and an answer for each rank and each other host, where a scatter's [gateways](thin-traffic.md) send one message for each pair of hosts.
  A far gateway would have to collect its neighbours' answers.
- A streaming pass asks for a cell once for each lot and rank.
- Only the last pass partitions its values. Earlier ones write directly, since the next pass needs their pages.
- The asker's window is measured by what the rank sends. One that only asks keeps the least window, which is too small for a link that is both slow and long.
- The plan counts reads of a host's own cells as load on their owner, though they go straight to it whatever the plan.
