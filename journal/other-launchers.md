# Which launcher has started a process?

**Decision.** A table of launchers, each a function from the environment to a claim: rank, size if it is told, the launch's id, and
its machines. One rule picks the innermost claim. A process is alone only if no launcher that may have started it says otherwise, or
leaves the size open. `COSCATTER_SIZE` fills in a size that a launcher does not tell.

| option | why, or why not |
|---|---|
| Four pairs of variables, and else a world of one (152685a9) | Under any other launcher, each rank sums its own writes and reports success. |
| Refuse under every other launcher | Right, but torchrun and Flux tell all that a join on one machine needs. |
| **A table, and a refusal where the size is open** | Chosen. |
| Ask PMIx or PMI for the size | It would spare one setting. But it loads a library of the site's, and takes a connection that the program's MPI may need. Not tried. |
| Read PALS's `apinfo` file | It has the size, in a binary format with versions (Flux writes 1 or 5), and there was no Cray to test on. Not tried. |
| Size = local size × lines of `PBS_NODEFILE` | Common in scripts, and a guess: a launch may use a part of the allocation. |
| No world of one unless it is asked for | The only rule that covers unknown launchers too. It would break every program that is run without one. |

## How we knew

`examples/deposit` has 10,000 cells. With the library of 152685a9, both ranks said "rank 0 holds 10000 cells" under `prterun -n 2` and under
`flux run -n 2 -opmi=none`, and so did a rank of Flux inside `srun --mpi=pmi2`. There the broker and its task have the same `PMI_RANK`, so the task's was taken for one that
`srun` had passed on. The five tests of torchrun and PMIx in `bindings/tests/test_launchers.py` all fail with that library.

## Sources

| launcher | source of its variables | run for real |
|---|---|---|
| torchrun | `local_elastic_agent.py` | PyTorch 1.13 in the tests: alone, twice at once, restarting, and on two nodes inside `srun`. 2.14 by hand, also inside Flux. |
| Flux | flux-environment(7), `shell.c`, `runat.c` | 0.92 by hand, built from source: with and without PMI, two brokers, in `flux alloc`, and inside `mpirun`, `srun` and `coscatter run` (refused). |
| PRRTE, Open MPI 5 | their ranks' environment | by hand: `prterun` needs the size and seeds, `mpirun` nothing |
| Intel MPI, MVAPICH's Hydra | their ranks' environment | by hand, on one machine |
| `mpirun_rsh` | `mpispawn.c` | no |
| PALS | flux-shell-cray-pals(1), and users' scripts and notes from Aurora and Derecho; HPE's manual was not at hand | no |
| `jsrun`, `aprun` | programs that read them, such as PyTorch Lightning | no |

That the daemon of PALS is called `palsd` is inferred from its folder, `/run/palsd`. If it is not, the table's order decides, and a rank is still not alone against a rival.

## Nesting

Order alone can't decide, since `sbatch` and `srun` pass on the variables of the rank that called them. Names of daemons alone can't either:
torchrun is a Python process, whose name was `pt_elastic` in 2.14, and which `accelerate` or `python -m` may run. So the rule reads what the nearest *known*
daemon handed down. A claim that differs from that was made further down, and wins. Three things changed from the old rule:

- A whole claim is compared, with its id. By the rank alone, rank 0 of an inner job looks inherited from rank 0 of the outer, and only that rank falls out.
- If the daemon's own rank has been unset, as Flux does to Slurm's, nothing counts as passed on.
- PMI, PMIx and PyTorch's `RANK` are conventions. One that repeats a launcher's rank and size is a copy, and the launcher's better id is used.

`srun -n 4 torchrun --standalone --nproc-per-node=1` is refused: four worlds of one and a mistake look alike.

## Traps and wrong guesses

- **`MPI_Init` of Open MPI 4 sets `PMIX_RANK=0`** in a process that nothing launched. A plain refusal under PMIx would have broken every such
  program. It also sets `OMPI_MCA_ess=singleton`, which is the exception. Open MPI 5 and MPICH set nothing.
- **torchrun's restart count is each agent's own**, and a change of members does not raise it. It can't be part of the id. On one machine the
  agent's folder for the attempt is, so each attempt is a new launch. On several, the id recurs unless `--rdzv-id` changes; the rendezvous keeps attempts apart.
- A restart count in the launch's description was written and taken out again. Slurm and torchrun restart all ranks, which makes a new launch and no restarted rank.
- Programs set `RANK=0 WORLD_SIZE=1` themselves to use PyTorch in one process. Without torchrun's own variables, that is no claim.
- `JOB_COMPLETION_INDEX` of Kubernetes has no size, and is mostly used for independent work. It is no claim, like a job array's index.
- Debian 12's torchrun fails on its default `--redirects` and `--tee` under Python 3.11, so the tests give both. It is still the lightest: 150 MB to fetch, 640 MB
  installed, 38 s.

## Variables of module systems

`COSCATTER_ROOT` was refused as a misspelt setting. Refusing only names that are near a setting's would pass `COSCATTER_CHECKPOINTS=/data` in silence. Instead a name is
passed over if *all* its words are ones that describe an installation, so `COSCATTER_INCLUDE_DIR` is, and `COSCATTER_STORE_DIR` stays an error.
The cost: who takes `COSCATTER_DIR` for the store is not told.
