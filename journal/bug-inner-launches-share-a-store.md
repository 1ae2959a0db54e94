# The inner launches of several tasks resumed each other's store

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** a check of [the guards of stores](bug-gaps-in-the-identity.md).

**How it showed.** Two tasks each ran `mpirun -n 2` on one named store. The second printed the first one's sum.

**Cause.** An inner launch counted as a part of the outer one only if it had fewer ranks. The outer variables alone could not count: `mpirun` starts its own daemons by `srun`, and its ranks then have them too.

**Fix.** A rank looks where those variables come from (`launchers/tasks.rs`). They name a task if the user's command, such as `mpirun`, had them, or if a daemon has handed them down that lacks them itself.
That covers a launcher inside one of its own kind, and the default store of an outer `coscatter run`. It replaces the special case for `torchrun`.

**What failed.** That passed with imitated variables, and not under Slurm itself: MPICH passes on all of a task's but `SLURM_PROCID`. The rank now comes from the others. If they don't give it, the task's process id stands in, and a resume needs the error's `COSCATTER_WORLD`.

**Tests.** `test_under_slurm_only_the_launches_of_tasks_are_parts`, `test_the_mpiruns_of_two_tasks_do_not_share_a_store`, `test_the_mpiruns_of_two_real_ranks_do_not_share_a_store`.

**Cost.** A launch that one of several ranks has started, also by `sbatch` and `srun`, needs the error's `COSCATTER_WORLD` to resume a plain run's store.

## What stays

An `srun` overwrites the variables of an outer one, and is no ancestor of its ranks. Open MPI passes none to other machines. Such ranks of two tasks have the same ancestors and variables as those of one command that is run twice, which must resume.
Under Slurm itself they differed only in the step's number and in `srun`'s address. `test_known_issue_the_sruns_of_two_tasks_do_not_share_a_store` shows it.

**Tried in code.** All steps of one job of Slurm were taken for one start of a rank. That refused the second task. It also refused the second `srun` of a plain batch script, which must resume, and was undone.
Under Slurm itself, the ranks of an `srun` that one of two tasks had started were also compared with those of one that a single task had. Only the step's number, its port, the node and the process id differed.
