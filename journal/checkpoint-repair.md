# A replacement fetches the checkpoint before it joins

**Decision.** A checkpoint's blocks follow the rule of a kept scatter's. A rank has caught up only when its own and its primaries' are on its disk, or are known to be lost.
Until then it does not join and starts no round, and if its disk refuses them, rounds fail as *disk*. So any commit shows that a recovery is complete.

| option | the job stands still for | the partner's disk is lost after the next commit | verdict |
|---|---|---|---|
| repair in `join`, then restore from the own disk | two blocks' time: 320 s for 10 GB a host at 500 Mbit/s (calculated) | nothing is lost | **built** |
| restore first, repair beside the rounds | one block's time | confirmed items are lost, for minutes after that commit | built in "Commit the caller's own items as a checkpoint, and restore any range of them", and removed |
| three copies | one block's time | nothing is lost | doubles every checkpoint's time; not built |

## The wrong guess

The second row was chosen first, because a block has one copy for two blocks' time either way. That is true, and a second loss during the fetch still loses items.
But a job that commits looks well, so its operator takes the next host away. An independent check did that: 4 hosts of 2 ranks, 48 MB a rank, 100 Mbit/s. One host came back empty,
two scatters committed, its partner came back empty, and two ranks' items were *lost*. The kept scatters survived.

The chaos test and the simulator had both shown it before (the table below). The promise and the checks were weakened to fit, in five places:
*lost* and *unavailable* in the chaos checker, the same two in the simulator's judge, and the spares' nemesis. All are as strict again as for scatters, and the judge now also demands the checkpoint's blocks at each join.

## What else had to change

- **`COSCATTER_JOIN_TIMEOUT` included catching up**, and its 300 s are less than the 320 s above. It now counts from the last record that was fetched, of any block.
  Records for a disk that has refused a block do not count, since they come again and again. Having no limit while catching up was simpler, but a join on a hung or full disk would never have ended.
- **Short of address space, the repair took a record a second.** That would now stop the job for hours. It asks for one at a time, with no pause.
- The repair no longer yields to restores or shares their records, and it has no warnings of its own.

## The unit is one record

The repair of scatters asks for batches of 2 MiB, keeps its memory within the bound only between rounds, and takes a holder's load to be a few ranks' at most. None of that
holds here: every rank may restore the same range, under a budget of 8 MiB, during a round. So one request names one record of at most 128 KiB. Records never change, so
replies need no nonces, and a fetch goes on across epochs. A holder serves a queue, with one window unacknowledged.

## What the checks found

| found by | what | mended by |
|---|---|---|
| simulator, seed 232 | A restore gave *unavailable* with every rank up. A connection of 25 kB/s took longer over one record than the three timeouts that a read waits. Waiting while fragments arrive did not help, since that link was not fragmented. | No limit while a holder is in reach, and a warning instead. |
| simulator, seed 66 of `disk-failure` | A repair crawled at 8 records a second. It yielded to a restore, which was waiting for a block further down the repair's own list. | It yielded only to a restore that some rank owed an answer, and now to none. |
| chaos, seed 13000003 | Items were *lost*: a host lost its disks 110 ms after its partner's replacement had joined, and 40 ms after a commit. In another run they were *unavailable* for the same reason. | The decision above. At first the checker allowed both errors while that holder said that it was short of copies. The longest of 75 such times was 0.04 s, which hid how long they are at full size. |
| the same run | That restore waited for 7 s, because a holder that was itself fetching counted as in reach. | It counts only if no other is left. |
| simulator, seed 65 of `spares` | The same window: rightly, no spare took over, and the lost host never came back. | The decision above. |

Two mistakes were the new tests' own. Simulated callers never stopped restoring, so the umpire never saw them idle. And after a loss beyond the tolerance, the chaos client named a round
with a lost block again and again. Refusing that is right: the call would replace a whole checkpoint by one that can't be restored.

## A second loss, which the allowances hid

Without its excuse for any block that had left all disks, the simulator failed seeds 20 and 138 of the first 150. A lone rank had restarted on an intact disk, and joined without its checkpoint.
While a rank waits for its first epoch it loads its newest blocks, of whatever kind. If the epoch began before the checkpoint's was decoded, that passed for a damaged scatter's, and was set aside.
A larger job fetched it again from the partner, which hid the mistake. Such a load is now dropped. `a_restart_on_an_intact_disk_sets_no_checkpoint_aside` stages it.
