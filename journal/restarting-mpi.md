# An MPI program is started again as a whole

**`coscatter run --mpi` starts all ranks through the user's own launcher, with the job's id, and all again after any failure.
It finds lost machines through that same launcher, and needs no port, daemon or new call.**

| how a lost machine is found | what goes wrong | chosen |
|---|---|---|
| wait for MPI's launcher to end | it does not end while a machine is only silent | for ranks and machines that die |
| ask the job, as `coscatter status` does | a communicator's seeds and key are its own, and ranks may hang in `MPI_Init` (reasoned) | no |
| ranks exit once a peer is unreachable | the launcher then waits for the silent machine (reasoned) | no |
| one standing launcher for each machine | hundreds of launchers and logins on one node (reasoned) | no |
| one launch of heartbeats on all machines, and `true` on each once a beat is missing | two timeouts in place of one | yes |

A wrong verdict costs a restart or a refusal. It cannot cost an answer, since each start is an ordinary resume by the id, and the one permit lies on rank 0's first machine.

## Times

Seconds from the fault to the next committed checkpoint, in three runs. A C program had three ranks on three nodes, beside a spare, with a disk each and default timeouts.
The build was a release, on three cores of a machine that was heavily loaded. The checkpoints were tiny, so a real job adds its start and its fetch.

| fault | `srun` | Open MPI | MPICH |
|---|--:|--:|--:|
| a rank is killed | 1.8 to 2.1 | 6.1 to 7.1 | 1.8 to 2.3 |
| a node is killed, and Slurm is told | 1.8 to 2.1 | 3.9 to 4.8 | 11.6 to 12.0 |
| a node is stopped and cut off | 27.3 to 27.7 | 28.2 to 29.1 | 27.5 to 28.1 |

The last row is the silence, the probe, and the grace of a launcher that cannot end: 10, 10 and 5 s. The other slow cells were not traced. MPICH's fits a probe that waits out its timeout.

## What the first draft had wrong

- **A second case resumed the first.** The ranks get the id without the user's doing, and a join from a communicator has no name to check. So two halves of `MPI_COMM_WORLD` with one store were one job.
  Each store now records the start that has it, in room that format 7 already has, and is refused to that start's next join.
- **The permit could land on the wrong machine.** In an allocation, both MPIs sort the machines, and MPICH's launcher put a single process on the first that was named. One process now runs on each, and rank 0's writes the permit.
- **A hung machine keeps its locks on a shared store.** After a lost machine, ranks now fence the holder, as a spare's do under a lease.

## What was left out

- **Telling a crash from a failure.** A survivor may fail first with a code of its own, and `srun` kills the others with a signal. So any end but 0 is restarted, and `--restart-on` is refused.
- **Keeping each rank on its store under `mpirun` in an allocation.** The ranks behind a lost machine move up, and their new neighbours annex the stores. `srun` keeps the order, with `--distribution=arbitrary`.
- **Fewer ranks when no spare is left.** An MPI program need not run on any number of them. The other machines share the ranks.
- **A temporary store on several machines.** Nothing of ours runs there to remove it.

Open MPI 4.1.4, MPICH 4.0.2 and Slurm's `srun` were tested, on nodes that are network namespaces of one machine, with a disk each or a shared one. A script stood for `ssh`.
Open MPI 5 and Intel MPI are taken for their kin by their `--version`, and were not run.
