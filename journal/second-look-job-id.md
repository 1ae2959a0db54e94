# A second look at the job's id

**Decision.** [One id for each job](job-id.md) was tried by a reviewer who had not written it. Three kinds of wrong answer now end in a refusal.
Two rarer faults were [mended later](permit-reserved.md), and two limits are stated more fully. No two jobs were summed, and no rank summed alone.

| what went wrong | it gave | options | chosen |
|---|---|---|---|
| Under `coscatter run`, a program goes on to a second case with the same name, by `exec` or in a child. Only children's names were recorded, so it resumed the first. | 2, for 20 | Record every use in the ledger. Or in notes too, for other launchers: those need room in `/dev/shm`, and there a case without the id is already refused the store. | the ledger |
| `coscatter new` made a job in a folder whose stores record no id, as those of `0.1.0` in the fixtures. The new job resumed them. | 2, for 20 | `new` refuses the folder. Or an unspent permit refuses such stores: that would also refuse the upgrade step that writes `job-id`. | `new` refuses |
| Rank 0's folder is empty, and the two other machines have such stores. | 3, for 30 | Rank 0 refuses the recovery while its permit is unspent. Or an unversioned store refuses any id of the drawn form, since it is older than those. | the store refuses |

## What stays

| what goes wrong | it gave | why it is not mended |
|---|---|---|
| The whole store is deleted under a launcher that drew the id, and all ranks are restarted. The launcher is still the permit. | steps 1 to 7 twice, with right sums | The ledger could record a spent permit. It would also have to forget it at a close, and would refuse scripts that clear their store. |
| Two launches with one id start at once in `results/1` and `results/10`. Each reads the permit as it opens its store, and spends it later. | two beginnings, with right sums | An exclusive mark comes too late, since the epoch is saved first. It needs a lock, and a new run of the model. |
| A loop of cases with one name skips those that are finished. It is restarted after the first, or is resumed by the command that its refusal prints. | 2, for 20 | It looks just like a restart of the first case. It is a limit. |
| `job-id` alone is copied to another folder after the job has begun. | a second beginning | That file is the permit. It is a limit. |

## Method

There were about 50 shell scripts around two small Python programs, which check each sum and log each step. They ran a debug build, on one machine, in private networks.

They covered loops of cases, wrappers, process pools, nested launchers, Open MPI, MPICH, communicators, ranks started by hand, `coscatter new` twice and on each machine,
emptied hosts, a spare beside another job's, resizes, a restore, paused leftovers, and a store of 05218b91. Two cases started on one store at once 15 times. At most one ran, and in nine neither did.

A first start was killed at 32 of the syncs of ranks 0 and 1. The same id then went on each time, and no step committed twice. Once the permit was spent, no emptied copy began.

The refusals that were compared, of a present store and of one of 05218b91, changed no byte of a store. But a refused start with more ranks leaves empty stores for those, which harm no later start. The cures that were run, as printed, all resumed their jobs.
Slurm and `torchrun` were left to their own tests.

## A third look

Model-reviewed, on the release build of 0.3, by another reader who wrote none of it: 81 stories. What was mended above held, though stores of old formats were not tried again.
**It found two wrong sums and one kind of second history. All are open**, since they were found after the release's code was closed. None has a test.

| what goes wrong | it gave | how |
|---|---|---|
| Two cases with one name run at once. Each rank refuses a different one. Distinct names work. | 11, for 2 or 20, in 8 of 21 runs | `COSCATTER_WORLD=main coscatter run -n 2 -- sh -c 'app 1 & app 10; wait'` |
| Each case with that name has a container, and the second only warns that it resumes. `--mpi` refuses it. | 2, for 20, in 3 of 3 | `COSCATTER_WORLD=main coscatter run -n 2 --store S -- sh -c 'for x in 1 10; do unshare --pid --fork --mount-proc app $x; done'` |
| The marks `begun-*` are removed, and `job-id` stays, which renews the permit. | step 1 twice | `rm -rf S/*/`, then a restart; or `find S -empty -delete`, then another subfolder |
