# A store that a job needs nothing from does not stop it

**Decision.** A whole restart stops for a store that lies unused beside a rank's own only if the job lacks something that it may hold: logs, a commit or a block. Otherwise that store counts as a lost disk.

| option | result |
|---|---|
| Stop for any store of the last epoch ([before](bug-53-machines-change-places.md)) | Loses nothing, but breaks promise 9: one rank with an empty folder stopped all six, though every block had a copy. |
| Always go on, and stop only if a block turns out lost as the ranks catch up | Not built. The other ranks have joined by then, and read *lost*, where all had been refused. |
| Stop unless the looking rank has its own store of the last epoch | Not built. It needs no word from rank 0, but two partners that both had empty folders would get through. |
| Tell the ranks, in the order to promise, whether blocks are missing | Not built. It changes the wire, and the step that looks before any promise was there already. |
| **Rank 0 has the ranks look first if blocks may be missing; else only a store that knows more stops the job** | The case goes on. Every earlier test of swapped machines passes unchanged. |

## Why no commit is lost by it

The job goes on only if recovery would adopt a log with that disk lost, which is the tolerance that is promised anyway. Beyond that, a passed-over store is a witness that a lost disk is not.
So it still stops the job if it has another or a later epoch, or has heard or only logged a later commit. The last is cautious: within the tolerance such an entry was never decided, but no rank can know that the other disks are not old.
It costs a refusal if a job was killed just as that one voter had logged a commit.

Rank 0 knows each rank's last stored round, so it sees whether an owner and its partner both lack the last scatter. That costs one more trip along the tree, in such a recovery only.
It does not know of an older or a damaged block. That is found as the ranks catch up, and the rank beside the store then stops, before any round. Other ranks may have joined by then.

## Tests

In `end_to_end/resuming.rs`, all named `a_whole_restart_*`. The one that goes on, with each of six ranks in turn, failed before. Three guard the stops, and they fail with the three parts of the rule taken out.
