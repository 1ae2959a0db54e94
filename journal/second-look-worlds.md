# A second look at world ids and named stores

**Decision.** [One id for a world](world-id.md) and [no store without a name](named-stores.md) were tried from outside, by a reviewer who had written neither.
Three wrong sums were found, and each now ends in a refusal. A fourth was left as a limit, and [closed later](which-world-resumes.md).

| what gave a wrong sum | 152685a9 | the first version of the rules | options | now |
|---|---|---|---|---|
| One rank raises inside `with join()` and tries its case again. The others give up, and go to the next case | right | 42, for 6 and 60 | Count only closes: a rank that goes on passes for a restart. Count every join: this sum. **Refuse the name after a world that has not closed** | refused; right with names and `restarts` |
| Unnamed cases, each in a loop that raises `COSCATTER_RESTARTS`. A rank crashes after its close | 22, for 4 and 40 | the same, and a healthy run ended with 0, since the second try got past the first one's refusal | **Let a refusal last** | refused in a healthy run |
| Two cases crash in the default store. The second alone is resumed, with more steps | not tried: there the second case had already resumed the first | 42, for 60 | Search by name: it has changed. Start afresh: loses the commits. **Refuse a new name if several worlds are open** | refused; right with its folder as `--store` |
| The second case crashes. The *whole* script is run again on that store, with more steps for all | by reading, the same | 24, for 6 | Refuse a new name after any close: that also refuses a script which skips its finished cases, as the manual has always asked | [refused, until the user says which world it is](which-world-resumes.md) |

The first cure has a price. A program that drops each world without a `close`, and joins the next, is now refused with no fault, until it closes or names them.

## Method

One Python program adds its case's value from each rank at each step, resumes from the last commit, and compares its total with the exact one.
It ran with real processes and debug builds, on one machine, in private namespaces. Doubtful results were run against 152685a9 too.

A random test chose one of nine sweeps over three cases: shell loops that stop, go on, skip, retry or use subfolders, and loops in one process, named or not.
It ran three ranks under one launcher or three, with or without restarts. It killed one or all ranks once or twice at random times, and then ran the printed commands.

| build | runs | with a wrong sum |
|---|--:|--:|
| 152685a9 | 50 | 5 |
| the first version of both rules | 310 | 0 |
| with the three cures | 133 | 0 |

So it found none of the four above. They came from reading, and from asking what a user would do after each refusal. The test never raised an exception, left a script's cases unnamed, or changed an argument.

## What held

- Sweeps by argument under `coscatter run`, Open MPI, MPICH, Slurm and torchrun, and the refusal of unnamed ones. A restart by a script, by `job.sbatch` and by torchrun.
- A replacement host with an empty disk, in another working folder, and in a script's second case.
- A default store, also one of 152685a9, resumed with more steps, before and after a close. The old launcher with the new library, and the other way about.
- The `TMPDIR` stores of a keyed job of 152685a9, after the command that the refusal prints. A crash under `mpirun` left no store.
- Over 100 worlds in one process, two worlds open at once on their own seeds, and a serial tool between cases.
- The examples of 152685a9 in C and Python, one of them with a communicator, and `coscatter bench`.

## Smaller finds, which stay

- `bash -c 'app; cd b; app'` is refused, since the shell becomes its last case, which then has no script to compare its folder with.
- A program that changes its folder before the join, with a wrapper such as `timeout` on only one rank, waits out the join's timeout. So do ranks that call one interpreter by two names. `COSCATTER_WORLD` mends both.
- Ranks with different arguments warn at once, but fail only at the join's timeout.
- In one process the n-th join meets the n-th. Two threads that join one name in another order on each rank were summed, as at 152685a9.
- Under other launchers, a script's empty records stay in `/dev/shm` until the next script runs there.

## The changed tests

Each deleted or changed test of the two rules was read beside its replacement, and none is looser than the rules require. Two situations are no longer refused:

- A restarted bare world of one runs its cases again, with right answers.
- Cases that share one `COSCATTER_JOB` and differ in their arguments can be summed if a rank dies before its very first join. No healthy run of such a script ends well.

Not tried: Fortran, C++, mpi4py, several real machines, and a kill aimed at a close, which only the random kills could hit.
