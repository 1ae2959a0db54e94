# Bug: inherited variables split a job into worlds of one, each with a wrong sum

**Found by** a tester of the clients.

**How it showed.** A driver under `mpirun` called `sbatch`, and each task of the new job was rank 0 of 1. So was each under `mpiexec -pmi-port`.

**Cause.** The first launcher's variables that were set won, whoever had set them.

**Fix.** The library finds the nearest launcher among its ancestors, and drops other launchers' variables if that one handed them down (`config/ancestry.rs`). If they are those of `coscatter run`, the seeds and the key may be inherited too, so the join is refused. It is refused under `-pmi-port` too, and if an ancestor is running as the very same rank, as when a rank's subprocess joins. A communicator's world needs none of these variables.

**Cost.** A few reads of `/proc` at the join; not measured. Where `/proc` hides the ancestors, the old order holds.

**Tests.** `variables_that_a_launcher_only_passed_on_are_not_believed` in `config/tests.rs`, `test_a_job_that_a_rank_submits_does_not_take_that_ranks_place_for_its_own` in `bindings/tests/test_launchers.py`, and `a_ranks_subprocess_that_joins_is_refused_and_does_not_take_its_place` in `crates/coscatter-cli/tests/resuming.rs`. The first and the last failed without the fix; the second was not run without it.

**A tester of this fix found** the worlds of one again in a process namespace. With no launcher in sight, the join is now refused if the old order says that the rank is alone and another launcher's variables say that it is not. That also refuses such a world of one that was meant, until the outer variables are unset. Test: `with_no_launcher_in_sight_a_rank_is_not_alone_on_one_word_against_another` in `config/tests.rs`. Seen to fail without this fix.
