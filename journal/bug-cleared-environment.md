# Ranks whose wrapper cleared the environment each summed alone

**Found by** the check of ordinary ways to launch.

**How it showed.** `mpirun -n 4 env -i python3 sum.py` gave 1 for 4, with exit code 0. So did `coscatter run` and `srun`.

**Cause.** The launcher's daemon among a process's ancestors served only to choose among claims. With no claim, the process was alone.

**Fix.** Below such a daemon, a process with no claim is refused. It is alone only if it says so, if the daemon is seen to have started one rank, or if an ancestor is a rank that has joined. So wrappers that stay as a parent, such as `sudo`, are covered too; those were not run.

**Test.** `ranks_whose_wrapper_clears_the_environment_are_refused_until_they_say_that_they_are_alone`.

**Cost.** A serial tool that a rank's script starts without the launcher's variables needs `COSCATTER_RANK=0 COSCATTER_SIZE=1`. A container with its own process ids hides the daemon, and so looks like no launcher.
