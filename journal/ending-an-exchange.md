# Ending an exchange

**Decision.** A merger learns that it has everything from counts of entries, which go up the tree and come down again,
sweep by sweep. Owners learn of their moved ranges in the same way. So nobody sends an empty message. From 25 hosts on,
thin traffic takes two hops over a square of hosts.

The marks on last messages that this page describes went in 3e2632f, and relays were [rebuilt and timed on real machines](thin-traffic.md).

| a host's frames in a round of halo | 64 hosts | 256 | 1,000 | after the last entry | |
|---|---|---|---|---|---|
| an empty message to every merger (6707c7e) | 194 | 770 | 2,997 | nothing | measured |
| acknowledgements, then a barrier (NBX) | 17 | 17 | 17 | an acknowledgement, and the tree up and down | calculated |
| **counts over the tree** | 17 | 17 | 17 | nothing, if the tree was quicker than the entries | measured |

All figures are the simulator's: hosts of two ranks, links of 500 Mbit/s, 50 to 100 µs a hop, blocks stored. A *frame* is
anything that leaves a host, heartbeats and acknowledgements too. **The simulator charges a frame its bytes, and no processor
time.** So its times hide what empty messages cost most, and flatter whatever sends many.

```sh
cargo test --package coscatter-sim --test counts -- --nocapture     # 64, 256 and 1,000 hosts; minutes, and 14 GB
```

The same counting was patched into 6707c7e. Relays and marks were switched off by editing one line each.

## The problem

A merger can round a value only when no more writes can come. In 6707c7e every host told it so. On 288 real hosts a step
of halo took 1.27 s, 12 times its floor, and nearly all its messages were empty. That is an all-to-all in another form.

## The options

**An empty message to every merger** needs no tree, and costs no wait. Its price is one message and one connection for each pair.

**NBX** (Hoefler, Siebert and Lumsdaine, 2010): a rank enters a non-blocking barrier when all that it sent is acknowledged.
It sends as few frames as counts do, and its tree carries no lists. It was not built, for three reasons. The barrier can begin
only after the data, so its wait is added: 2 x 4 hops and an acknowledgement at 1,000 hosts, about 0.7 ms. A merger's memory
needs an end for each sweep, and a barrier for each would hold all mergers to the slowest link. And an
acknowledgement must then leave at once, where now it waits for a frame to ride on.

**Counts** are a reduce-scatter. A source knows them when it has partitioned, before anything is sent, so they travel while the
entries do. A watermark says which sweeps are closed, and each merger goes on by itself. They also prove that nothing was lost.
The price is at the tree's parents: each child can bring 4 bytes for each rank of the job, and does so twice if the plan moves
something. Rank 0's host takes 7 kB of counts in a storm at 64 hosts, 32 kB at 256 and 120 kB at 1,000.

**Marks on last messages** can't end an exchange alone, since silence says nothing. But where every host has something for a
merger, they are free, and sooner than the tree. They are off where there are relays. Means of 40 rounds of 500 random writes a rank:

| hosts | with marks | without | frames, either way |
|---|---|---|---|
| 8 | 4.9 ms | 5.2 ms | 34 |
| 24 | 5.6 ms | 5.9 ms | 97 |

**One hop or two.** With few random writes, a host has a little for everybody, and counts save nothing. Two hops, along the
row and then the column, make that about 6 x sqrt(hosts) frames a rank. They double the entries' bytes, so a source uses a
relay only for up to 32 entries a merger. Random writes, mean for a host:

| hosts, writes a rank | one hop: frames | kB | ms | two hops: frames | kB | ms |
|---|---|---|---|---|---|---|
| 64, 1,000 | 257 | 44 | 6.4 | 80 | 48 | 6.8 |
| 256, 10 | 50 | 4 | 6.5 | 53 | 4 | 6.2 |
| 256, 1,000 | 999 | 97 | 7.9 | 159 | 59 | 8.1 |
| 256, 10,000 | 1,025 | 335 | 10.9 | 165 | 454 | 13.6 |
| 1,000, 1,000 | 3,500 (calculated) | | | 313 | 78 | 8.7 |

In simulated time two hops win nothing, and lose 2.7 ms near the limit of 32. They pay there only if a frame costs its host over
3 µs (calculated). They have not been timed on real machines. With 10 writes few relays stand for two mergers, and they change nothing.

## The four counts

The busiest host, and the mean one. Each check fails on what the last column shows.

| | 64 hosts | 256 | 1,000 | 6707c7e |
|---|---|---|---|---|
| 1. frames, no writes | 30, 12 | 30, 12 | 30, 12 | 230, 904 and 3,511 at most |
| frames, halo | 42, 17 | 42, 17 | 42, 17 | 209, 785 and 3,019 |
| hosts connected, halo | 15, 6 | 15, 6 | 15, 6 | all |
| 2. frames, 1,000 random writes | 110, 90 | 208, 186 | 361, 315 | 209 and 785; 1,000 hosts were not run |
| 3. empty messages, no writes | 2 | 2 | 2 | 128, 512 and 2,000 |

The two empty messages are the copies of the host's two blocks. A partner must store a block even if nobody wrote to it.
Credit goes only to a host that has sent entries, and counts only along the tree.

Count 4 is that the busiest host receives at most 1.15 times the mean, in the round in which a hot spot jumps, unless its whole excess
takes under 1 ms at 500 Mbit/s (62.5 kB). The bare ratio was ill posed for tiny rounds, in which headers and the tree's own messages are most of the traffic.
It is asserted at every size, and without that excuse from 4,000 writes a rank on, or from 2,000 at 64 hosts. With the planner of the table below it was missed at 1,000 hosts and 10,000 writes, by 566 kB against a mean of 427, or 2.2 ms.
That case now gives 1.10. Without a plan, 4,000 writes at 64 hosts give 2.25 and 2.2 ms.

Below a mean of 417 kB the excuse would allow more: 1.52 times the mean at 64 hosts and 4,000 writes, and 1.21 at 256 hosts and 10,000. The ratios are:

| writes a rank | 10 to 100 | 250 | 1,000 | 2,000 | 4,000 or 5,000 | 10,000 | 40,000 |
|---|---|---|---|---|---|---|---|
| 64 hosts | 2.9 to 4.4 | 1.47 | 1.19 to 1.34 | 1.13 to 1.20 | 1.07 to 1.11 | 1.02 to 1.05 | 1.02 |
| 256 | | | | 1.41 | 1.12 | 1.09 | |
| 1,000 | | | | | | 1.33 | 1.12 |

Ranges are over 16 rounds or more, but for the first. Up to 100 writes the ranks set off without a plan, since the hot link takes about as long as a plan
would. Up to 2,000, the busiest hosts are mostly the tree's parents. In all of these at 64 hosts the excess is under 40 kB, or 0.6 ms.
At 1,000 hosts and 10,000 writes the busiest is the hot owner, which gets a frame of results from each taker. 20,000 writes give 1.14.
6707c7e did better here, with a median of 1.12 at 1,000 writes: it had no counts, and its empty messages raised the mean.

## What the counts found

- **Moved ranges still sent empty pieces.** A block is complete when its pieces cover it, so a merger reported what nobody
  wrote. The adaptive plan seldom moves such a range, but the dealt one sent 252 empty messages a host at 64 hosts. Now sources count the
  entries of moved ranges for owner and partner too, each result says how many it stands for, and the keepers fill in the rest.
  They now fill in what any piece has skipped. f0a14ea still has the empty pieces between an owner's own buckets.
- **The planner did not know of the counts.** Charging the parents for them took 5,000 writes at 256 hosts from 1.22 to 1.13.
- **Nor of headers.** A hot owner's results come in a frame from each taker: 2,000 frames of a few values at 1,000 hosts. Charging
  for those took 40,000 writes from 1.24 to 1.14.
  It is not enough at 10,000 writes. One taker on each host would halve those frames, and was not tried.
- **Raw entries undo a plan,** which is made for merged ones. While a link counted as fast until it was measured, 2,000 writes at 64 hosts gave up to 1.37.
- **A short last row** borrowed the row above for all its hosts, and the busiest host took 18% more entries than the mean. Each now borrows a different row.
- **The simulator's own time.** Over half of a large join went into comparing empty host names, on which the C library's
  `memcmp` is slow.

Not tried: holding back the counts until the plan has come. That would halve the parents' share in a storm, but add a climb
of the tree to every planned round that moves nothing.

## What 1,000 simulated hosts of two cost

Their two tests were ignored for their size. They now always run, one after the other, with the same inputs and the same counts.
`heaptrack` and `perf` showed where memory and time went:

| what | was | is |
|---|---|---|
| the library's record of each other rank (`Seat`) | 1,130 bytes: room for three claims, in a half-empty B-tree | 250 bytes. A real rank of 2,000 saves 1.7 MB too |
| a call's input | the judge's copy, and the caller's in both widths | one copy, and a second only of what differs |
| the reference | a sorted copy of all 1.2e8 writes, and a number of 1,000 bits for each | parts of 4e6 writes on four threads; the shared power of two is put in last |
| peak of the test with 60,000 writes a rank | 19.7 GB | 13.1 GB |
| of the one with 10,000 and 40,000 | 15.3 GB | 10.3 GB |

**The aim of 12 GB and a minute for all the counts is missed.** On a shared machine the first went from 159 s to 130, and the second from 116 s to 101.
All the counts together took 270 s under heavy load, and 13.5 to 14.2 GB. With the two side by side they took 140 s, but 22 GB.
Of the 7 GB on the heap in a storm of 40,000 writes, the write-combining buffers take 1.3, the inputs 1.2, the seats 1.0, messages 1.0 and the rosters 0.6.
That is under 3 MB of the library's for each rank. The time follows the 4e6 pairs of ranks, each with a few entries to route: a storm of 10,000 writes takes 26 s, and
one of 40,000 takes 50. Each turn finds its rank's tables out of the cache, and no function has over 8% of the whole.

We guessed that `malloc` and the TLB were to blame. Huge pages and mimalloc each left those 26 s as they were. Not tried: running the turns of different hosts on several threads.
