# A replacement fetches the checkpoint while rounds go on

**Decision.** `join` waits for the kept and the pinned rounds, as before, and not for the checkpoint's items. Those come a record at a time, beside the rounds
(`core/src/blocks/checkpoint/`). So a commit no longer shows that a recovery is complete: only the status does.

| option | the job stands still for | a second loss meanwhile | verdict |
|---|---|---|---|
| repair in `join`, then restore from the own disk | two blocks' time: 320 s for 10 GB a host at 500 Mbit/s (calculated) | loses items | not built |
| restore first, repair beside the rounds | one block's time | loses items, and the repair shares the link | **built** |
| three copies | one block's time | is safe | doubles every checkpoint's time; not built |

The time at risk is the two blocks' either way. A restore has the link first, and its records also serve the repair if they come in turn, so a rank's own block need cross only once.

## The unit is one record

The repair of scatters asks for batches of 2 MiB, keeps its memory within the bound only between rounds, and takes a holder's load to be a few ranks' at most. None of that
holds here: every rank may restore the same range, under a budget of 8 MiB, during a round. So one request names one record of at most 128 KiB. Records never change, so
replies need no nonces, and a fetch goes on across epochs. A holder serves a queue, with one window unacknowledged.

## What the checks found

| found by | what | mended by |
|---|---|---|
| simulator, seed 232 | A restore gave *unavailable* with every rank up. A connection of 25 kB/s took longer over one record than the three timeouts that a read waits. Waiting while fragments arrive did not help, since that link was not fragmented. | No limit while a holder is in reach, and a warning instead. |
| simulator, seed 66 of `disk-failure` | A repair crawled at 8 records a second. It yielded to a restore, which was waiting for a block further down the repair's own list. | It yields only to a restore that some rank owes an answer. |
| chaos, seed 13000003 | Items were *lost*: a host lost its disks 110 ms after its partner's replacement had joined, and 40 ms after a commit. In another run they were *unavailable* for the same reason. | Not mendable within this decision. The promise now says when a recovery is complete. The checker allows both errors only while that holder had said that it was short of copies, and gives it 5 s without a fault. The longest of 75 such times was 0.04 s. |
| the same run | That restore waited for 7 s, because a holder that was itself fetching counted as in reach. | It counts only if no other is left. |
| simulator, seed 65 of `spares` | The same window: rightly, no spare took over, and the lost host never came back. | The scenario [looks at the disks](spares.md#checks). |

Two mistakes were the new tests' own. Simulated callers never stopped restoring, so the umpire never saw them idle. And after a loss beyond the tolerance, the chaos client named a round
with a lost block again and again. Refusing that is right: the call would replace a whole checkpoint by one that can't be restored.
