# Bug 10: a requeued Slurm job, or a second MPICH run, took another run's results

**Found by** the review that opened this round.

**How it showed.** A requeued job's step resumed the temporary store of another case, and printed a wrong sum. Two MPICH jobs with the same seeds joined each other.

**Cause.** The key came from the launcher's name for the job, and the temporary store's name from the key. Slurm's name recurs after a requeue. MPICH's was a process id, or empty.

**Fix.** Under a derived key the temporary store has a random name, and a rank without a named store that finds the job older than itself is refused: that is a script's next run, meeting the survivors of the last. The names now tell apart jobs that run at once. Slurm's has the restart count. MPICH's has the port of `mpiexec`, and on one machine the proxy's start time and process namespace. Open MPI's has its server's port on one machine. Where nothing names the job, no key is derived, and the error says what to set.

`~/.coscatter/key` was used whatever its owner and mode. It must now be the user's, with no access for others, and no link if others can write to its folder.

**Cost.** A script that restarts a rank within one `srun` or `mpirun` now needs a key or a store. MPICH's kin whose proxy has no `--control-port` need a key on several machines. Open MPI 5 was not tried.

**Tests.** `a_derived_key_that_recurs_resumes_no_temporary_store` and `the_next_run_of_one_launch_does_not_join_the_survivors_of_the_last` in `crates/coscatter-cli/tests/resuming.rs`; `test_two_mpich_jobs_on_several_machines_get_different_keys` in `bindings/tests/test_launchers.py`; `a_requeued_job_gets_other_keys`, `no_key_is_derived_for_a_job_that_nothing_names` and `a_secret_that_another_user_can_read_or_has_made_is_refused` in `config/launch.rs`. All failed without the fix.

## The next case of a sweep joined the last, though each had a store of its own

**Found by** a tester of the clients.

**How it showed.** A rank crashed in one case of a script under `mpirun`, and its next case was taken for a restart: both cases' writes were summed. So it was with a subfolder for each world under `coscatter run`.
A rank that crashed before its first join founded one job with the others, though each case had its own `COSCATTER_JOB`.

**Cause.** All worlds of a launch share key, seeds and the program's name. The folder was no part of a job's identity, and names are not compared at a first join.

**Fix.** The first one put the folder into the digest of the job's name, and a name that was set into a derived key. [A general rule](bug-another-world-of-the-launch.md) has replaced it, and that page has the cost and the limits.

**Tests.** `a_run_with_another_folder_for_its_store_does_not_join_the_survivors_of_the_last` and `a_rank_that_has_missed_a_run_of_its_launch_does_not_found_it_under_the_next_ones_name` in `crates/coscatter-cli/tests/resuming.rs`. Both fail without the fix.
