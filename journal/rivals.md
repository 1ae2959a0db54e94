# Two rivals: no merging within a host, and the merger as the copy

Two choices had been made on paper only. Both rivals were built, gave right answers, and lost.

```
bench/throttled 64x4 100 WORKLOAD --writes 4e5 --steps 3
bench/throttled 16x16 100 WORKLOAD --writes 1e5 --steps 3
bench/throttled 8x2 0 WORKLOAD --writes 1e7 --cells 3.2e7 --steps 3
```

Stored rounds, on a quiet virtual machine with 32 AMD cores. The three programs took turns, three times, and each
time is a run's median. MB is the busiest link in the second step; it differed by at most 0.6 between runs, and by
0.01 on throttled links. No run had a wrong cell. All three were built on b01d050's tree. The rivals' commits
are the same changes, moved to a later one.

| run | as it is: MB | seconds | no merging: MB | seconds | merger as copy: MB | seconds |
|---|---|---|---|---|---|---|
| 64x4 storm | 10.78 | 1.24, 1.15, 1.18 | 12.00 | 1.34, 1.29, 1.38 | 10.67 | 1.25, 1.18, 1.17 |
| 64x4 calm | 13.72 | 1.40, 1.44, 1.49 | 14.70 | 1.53, 1.50, 1.44 | 13.72 | 1.48, 1.41, 1.52 |
| 64x4 zipf | 6.68 | 0.85, 0.88, 0.80 | 8.18 | 1.05, 1.11, 1.06 | 6.31 | 0.83, 0.81, 0.82 |
| 64x4 halo | 2.33 | 0.37, 0.38, 0.38 | 2.42 | 0.44, 0.44, 0.43 | 2.33 | 0.39, 0.37, 0.38 |
| 64x4 wide-shore | 12.39 | 1.40, 1.30, 1.42 | 14.44 | 1.51, 1.50, 1.49 | 12.39 | 1.37, 1.37, 1.32 |
| 16x16 storm | 9.27 | 0.86, 0.85, 0.86 | 11.84 | 1.14, 1.14, 1.13 | 9.23 | 0.87, 0.86, 0.86 |
| 16x16 calm | 11.71 | 1.07, 1.07, 1.06 | 14.25 | 1.35, 1.36, 1.35 | 11.71 | 1.07, 1.08, 1.07 |
| 8x2 storm | 157 | 0.50, 0.47, 0.52 | 157 | 0.46, 0.47, 0.54 | 157 | 0.47, 0.52, 0.45 |
| 8x2 calm | 202 | 0.58, 0.53, 0.61 | 202 | 0.57, 0.50, 0.56 | 202 | 0.49, 0.55, 0.65 |

On calm the third program does just what the first does, so those rows show the noise: 6% on throttled links, and
15% on 8x2.

## Never merging within a host (57c2543, removed in 0954692)

**The hope.** By the design notes, speakers remove only 5% of the cold entries at 8 ranks a host. For that, every
write is handed to another rank, and the ranks of a host must keep in step.

**What was built.** In the exchange each rank counts as a host of its own. It combines, sorts and compresses its
own writes for every merger, and has its own credit with each. The plan counts a cell once for each rank that
writes it. Frames keep to the rails, so a neighbour relays them unread. A socket for each pair of ranks would save
that hop; it was not tried, since Tidewater would need 2,047 a rank.

**It lost on every throttled run in bytes, and on all but 64x4 calm in time.** With 4 ranks a host it sends 4-22%
more, and with 16 ranks 22-28% more, and there takes 26-33% longer. On fast links it is level, within the noise.
That is no surprise: a speaker already stops merging while a fast link is idle ([fast-links](fast-links.md)).

We had expected calm to be a draw, since 4 ranks share only 3% of their cells (calculated). It sends 7% more. The
rest is not from merging: each run is a quarter as dense, which costs two bits an index, and there are four times
as many frames. So a speaker earns its keep even where nothing merges.

## The merger as the second copy (e3272ac, removed in 263eaa6)

**The hope.** A moved range crosses links three times: to its merger, to its owner, and to the owner's partner. A
merger on another host already holds the finished piece, so the third could be saved.

**What was built.** Such a merger stores its pieces, a file for each owner, and votes once they are synced. The
owner sends its partner only the rest. The partner's label names the mergers; to serve a read or a fetch, it first
fetches their pieces and puts the block together. The plan charges the partner's link for less. A test dropped a hot
owner and read all its cells on the other ranks, and the end-to-end tests passed.

**What was not built.** A merger that loses its disk does not get its pieces back, so the block has one copy from
then on. A partner whose merger is down, or restarts while it is asked, waits for ever. Of 1,000 seeds of the
simulator, 4 failed: three lost a block and one never caught up. They fit those gaps, but were not traced.

**It saves 1% of the busiest link on storm and 5.5% on zipf, and no time that we can see.** On zipf its runs lie
within the other's range. The reason is what makes a range hot: many entries for *few* cells. The copy is of cells,
so little is saved just where much has moved. Even wide-shore, which we added as its best case, gained nothing. Our
reading is that the plan evens out the links, so the saving is shared among all of them.

And the price would not end with the missing code. A block would be lost with its owner's disk and that of *any* of
its mergers, where now it takes one certain pair. A read of a dead owner's block would need all of them to be up.
So the fixed partner stays. It has since [moved further away](slow-links.md#zipf-again), and gets its pieces from the mergers.
