# Three ways past the comparison of identities

**Found by** the check of those fixes, on real processes. Each gave a wrong answer.

**Cause.** One mistake is behind them: what a process did not know matched anything, and then replaced what had been known.

| how it showed | cause | fix |
|---|---|---|
| After a takeover or `--replace`, the lost machine's next case took its ranks back: 102 for 3 and 300. | Such a process has no command, and only a rank's last process is compared. | It inherits the command of the member that it succeeds. |
| In a loop of tries, the second case's second try resumed the first case's store. So did a case with a lower `COSCATTER_RESTARTS`. | The store had one digest of the start and its restarts, and refused only an equal one. | It has the start, the name and the restarts apart. A refusal leaves a note in `/dev/shm`, and so lasts. |
| The same loop was not refused at all under `mpirun -n 1`. | Any launcher's only task was taken for a user's shell. | Only one with a terminal of its own is. |
| The tasks of an array shared a store, if each had several launchers, or a plain run had had it first. | Only a launcher of all ranks passed its task on, and a store without a part matched any. | All pass it on, and "no part" is a part like any other. |

**Tests.** `bindings/tests/test_next_case.py`.

**Cost.** A second try with other arguments needs `COSCATTER_WORLD`, and so does a task that is to resume a plain run.

**What failed.** A plain run's store first went to the first task that asked. But which task that is, is chance, and its answer was wrong all the same.

**A second check found** that a restart of the whole job forgot an inherited command, and that two `torchrun`s under `mpirun -n 2` shared a store.
A member's three witnesses now save its command, and a `torchrun` with all its ranks is a part of any outer launch.

[Other inner launchers](bug-inner-launches-share-a-store.md) and [spares and replacements](bug-spare-of-the-next-case.md) have pages of their own.
