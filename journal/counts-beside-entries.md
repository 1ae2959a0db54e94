# Counts beside the entries

**Decision.** Among up to 16 hosts, after a round without a plan in which most ranks wrote to most hosts, the tally's counts go straight to each host, beside the entries.
Other rounds keep the tree. That saves one hop under a tree of one level and three under two, stored or bare.
**The bars for tiny rounds are still missed:** on one machine they take 2 to 3.3 times MPI's time bare, where 1.25 was the aim, and a halo on 80 hosts still takes 10 hops.

| option | hops at 80 hosts: halo; wide | verdict |
|---|---|---|
| counts up the tree and totals down, always | 10; 11 | It stays for local rounds and large ones. |
| **beside the entries after a wide round, among few hosts** | 10; 11 | Chosen. At 8 hosts a wide round takes 5 for 6, and at 16 it takes 7 for 10. Not run on real machines. |
| the same among many, along the rows and columns of the relays' square (*Send counts beside the entries after a wide round*) | 10; 8 | **Slower on 256 real hosts**, and removed: a tiny storm took 0.33 s against 0.25, in one job each. |
| beside the entries, always | 8; 8 | A halo's host would send twice the root of the hosts in empty messages. On `4x2`, busy: 4.25 and 3.7 times MPI's time, against 3.9 and 3.55. |
| standing peers, with a balance on the votes | 7; 11 | Not built: see below. |

## The critical path

From spans that were patched into about 70 functions, on 8 cores of a busy Zen 5. Microseconds of rank 0 in a median round of `8x1 halo 1e3`, bare, before the day's changes. MPI took 220.

| rank 0 | takes | until |
|---|--:|--:|
| enters the engine, and makes the stages | 116 | 116 |
| partitions, counts and merges its own writes | 110 | 226 |
| its timers, and two writes of entries | 76 | 302 |
| reads seven hosts' reports and counts | 100 | 402 |
| writes seven totals | 86 | 488 |
| finishes its block, and reads the votes | 65 | 553 |
| proposes, writes to four voters, and hears two | 118 | 671 |
| writes seven outcomes | 85 | 756 |
| the last rank returns | 80 | 840 |

It waits for 42 of these. So **the round is rank 0's own work**, and no part is over a seventh. A turn that has run before takes 3 µs, and the first takes 240.
Proposing to Raft takes 35.

What makes the first turn slow, on `4x2`, two runs each:

| before each timed step | until the pages are lent | the round |
|---|--:|--:|
| nothing | 164, 163 | 870, 830 |
| all of the library's code and constants are read into the cache | 94, 109 | 710, 760 |
| 6 of its 8 MB of code lie in huge pages | 165, 162 | 940, 820 |
| the yardstick does not sleep between steps | 129, 82 | 730, 630 |

By these spans, a rank's own steps up to its vote take about 370 µs, and the commit and the return about 210. That is 2.5 times MPI's time with no wait for counts at all,
and so **no change to the tally can meet the bar on one machine**. It needs stages that run a third as much distinct code.

## Why not standing peers

They would take the totals off a halo's path: by the table, 90 to 140 µs of 840. But a rank then finishes on the guess that nobody else writes to it, and must be able to take that back.

- Own tables are emptied as they are rounded, and some inputs can be read only once. So the tables would have to outlast the vote.
- A stored block would be sealed twice under one name. Either the log names the attempt, or the seal waits for the word that the totals bring today.
- A yes could be followed by a veto, which the rule for failing disks forbids.

And they do nothing for wide rounds, whose relays wait for totals too. The tiny round that is measured on real hosts is a storm, which is wide and has a plan.

Beside the entries there is no guess. A rank's totals come from every source, under the digest of the same call, so the commit and its model are as they were.
Each source says whether it has waited for a plan, and totals then count only once that has come. It also says whether it is wide, so all ranks choose the next round's ways alike. A failure or a new epoch returns to the tree.

A first form made every message of counts three bytes longer, and also served planned rounds among few hosts. Three simulated tests of the throttle then failed, and on another base a fourth,
which [pass by chance](tests-that-hang-on-chance.md). I did not find their causes. Such rounds have little to gain, and now send what they always did.

## Figures

Simulated milliseconds of a bare round of 300 random writes a rank. A hop takes 10 ms and a random extra, about 16 in all. One round each.

| hosts x ranks | 2x5 | 8x2 | 16x3 | 27x2 | 80x1 |
|---|--:|--:|--:|--:|--:|
| tree | 94 | 106 | 150 | 184 | 199 |
| beside the entries | 84 | 85 | 116 | 140 | 145 |

At 80 hosts a host then sends 16 frames of counts for 2, on the connections that have its entries. The first local round after a wide one pays that too.
**Our wrong guess** was that those frames are free, as they nearly are in the simulator. On real hosts they probably left in packets of their own, and were acknowledged apart; we did not count them.
Counts inside the relays' messages were not tried.

On one machine hops are cheap, and it gains about 5%: `4x2 storm 1e3` took 940 and 1,170 µs against 1,010 and 1,180, and `8x1` 1,180 against 1,250 (busy).
A vote then often meets a socket with an unacknowledged report, and reading it takes 13 µs for 3, probably for TCP's acknowledgement.

Milliseconds on a quiet machine with 32 Zen 3 cores, three runs of each in turn. *After* has these ways, the rows marked * below, and the first form of [zeroing own tables](own-writes.md#memory-is-the-limit).

| `bench/run` | best MPI | before | after |
|---|--:|--:|--:|
| `8x2 0 halo 1e3 5e4`, bare; stored | 0.22-0.26 | 0.77-0.84; 1.25-1.31 | 0.75-0.80; 1.23 |
| `8x2 0 storm 1e3 5e4`, bare; stored | 0.43-0.49 | 0.91-0.97; 1.37-1.40 | 0.90-0.99; 1.27-1.37 |
| `1x32 0 storm 1e3 5e4`, bare | 0.22-0.24 | 0.72-0.78 | 0.70-0.71 |
| `8x2 0 halo 1e5 5e6`, bare | 1.8-2.3 | 7.8-8.5 | 5.5-5.6 |
| `8x2 0 storm 1e5 5e6`, bare | 5.2-7.0 | 13.2-14.4 | 12.5-13.0 |

## The other changes

| change | by itself, on the busy machine | verdict |
|---|---|---|
| * A halo sets off on a link that is not known to be slow | `4x2 halo 1e5`: 4.9 ms to 2.8. It never filled its link, so the speed stayed unknown, and every round was sampled (0.65 ms) and planned | kept |
| * An early round sends before it merges or looks at its timers; a free list fetches its next chunk | `4x2 halo 1e3`: 880 and 800 µs to 730 and 770, with MPI at 190 and 170 against 170 | kept |
| * A merger's first table is zeroed again, to bring it into the cache | Merging took 28 to 31 µs either way at 1e3, and 300 for 315 at 1e5 | not kept |
| * The merger's scratch outlasts the round | Stored `mesh 1e5` spent about 190 µs of 2,600 on 30 page faults and on giving the pages back. Finishing and ending then took 95 µs for 245 | kept |
| Flags in shared memory for a host's handoffs | On `1x32`, the spans of all 31 peers' messages add up to about 200 µs, spread over ten functions. By calculation flags save half, of a round of 700 | not built |
| Opening a stored round's files while it waits for totals | The label, two opens and the first check of the path take about 80 µs of 1,150 | not built: a round that fails for its input would then touch the store |

`storm 1e5` is slow where its link is not found to be fast: on `8x1`, 28 of the first 31 rounds had a plan. On `4x2`, where most had none, it took 1.7 times MPI's time.
