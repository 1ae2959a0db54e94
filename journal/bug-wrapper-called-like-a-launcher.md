# Bug: a wrapper that was called like a launcher split a job into worlds of one

**Found by** a tester of the clients.

**How it showed.** Under `mpirun -n 4 ./hydra_step.sh` each rank printed the sum 1, and all exited with 0.

**Cause.** The fix for [inherited variables](bug-inherited-launcher-variables.md) took any ancestor called `hydra_*` for MPICH's proxy, and dropped Open MPI's variables as only passed on.

**Fix.** An ancestor's name counts only if it is no script, and MPICH's proxy is known by its whole name (`config/ancestry.rs`). That covers scripts like `slurmstepd.sh` and `mpirun.sh`,
and the search for the proxy that names an MPICH job. Our own supervisor is known by its first two arguments, and no longer by such words anywhere in a command line.
A first try went by the file that a process runs. Debian's `slurmstepd` is a link to a file of another name, and `test_a_job_that_a_rank_submits_does_not_take_that_ranks_place_for_its_own` caught that.

**Cost.** One `readlink` for each ancestor. A proxy of MPICH's kin with yet another name is not seen.

**Tests.** `a_wrapper_that_is_called_like_a_launcher_is_none` in `crates/coscatter-cli/tests/worlds.rs`. It failed without the fix, at the first of its four names.
