# Two jobs were summed under launchers whose id is empty or constant

**Found by** the checks of how jobs start and of the C library.

**How it showed.** Two jobs with PyTorch's usual `MASTER_PORT` gave 11 and 11, for 2 and 20. So did plain PMI, Intel MPI, `mpirun_rsh` and heterogeneous Slurm, all imitated by their variables, and two jobs that MPICH had spawned. By reading, so could `torchrun` on several machines.

**Cause.** A missing id matched any, and the master's address, or MPICH's proxy, passed for an id.

**Fix.** A launch that its launcher does not name needs `COSCATTER_WORLD`. `torchrun` is named by `--rdzv-id`, by its agent on one machine, or by the step of Slurm that has all its agents. Without a name, the scheduler's id is compared too. It does not count as a name, since one allocation can run two jobs.

**Test.** `a_launch_that_its_launcher_does_not_tell_from_others_needs_a_name`. Debian's MPICH cannot spawn, so that case was repeated with a stand-in for its proxy. It summed nothing in three of three runs.

**Cost.** One setting under those launchers.

**A wrong guess.** Heterogeneous jobs of Slurm were refused too, for want of a common id. Under a real Slurm all tasks of a step have the same job and step, so they now need nothing:
`test_the_steps_of_a_heterogeneous_job_need_no_settings`.
