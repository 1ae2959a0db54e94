# Bug: inherited variables split a job into worlds of one, each with a wrong sum

**Found by** a tester of the clients.

**How it showed.** A driver under `mpirun` called `sbatch`, and each task of the new job was rank 0 of 1. So was each under `mpiexec -pmi-port`.

**Cause.** The first launcher's variables that were set won, whoever had set them.

**Fix.** The library finds the nearest launcher among its ancestors, and drops other launchers' variables if that one handed them down (`config/ancestry.rs`). If they are those of `coscatter run`, the seeds and the key may be inherited too, so the join is refused. It is refused under `-pmi-port` too, and if an ancestor is running as the very same rank, as when a rank's subprocess joins. A communicator's world needs none of these variables.

**Cost.** A few reads of `/proc` at the join; not measured. Where `/proc` hides the ancestors, the old order holds.

**Tests.** `variables_that_a_launcher_only_passed_on_are_not_believed` in `config/tests.rs`, `test_a_job_that_a_rank_submits_does_not_take_that_ranks_place_for_its_own` in `bindings/tests/test_launchers.py`, and `a_ranks_subprocess_that_joins_is_refused_and_does_not_take_its_place` in `crates/coscatter-cli/tests/resuming.rs`. All fail without the fix, the second with the later rules below left in place.

**A tester of this fix found** the worlds of one again in a process namespace. With no launcher in sight, the join is now refused if the old order says that the rank is alone and another launcher's variables say that it is not. That also refuses such a world of one that was meant, until the outer variables are unset. Test: `with_no_launcher_in_sight_a_rank_is_not_alone_on_one_word_against_another` in `config/tests.rs`. Seen to fail without this fix.

## A process title hid what was inherited

**Found by** a tester of the clients.

**How it showed.** The worlds of one again, if a rank had called `setproctitle`, or its Perl wrapper had set `$0`. So too with `mpiexec -pmi-port` inside a rank, and under a compiled wrapper called `hydra_pmi_proxy_timer`.

**Cause.** A title is written over the memory that `/proc` shows as the environment, so nothing counted as handed down. An inherited `PMI_RANK` switched off the refusal of `-pmi-port`. Names were compared as the kernel cuts them.

**Fix.** Where launchers' variables disagree, a rank is alone only on the word of its nearest launcher, or of its user. Otherwise the join is refused, whatever `/proc` shows. To believe the nearest launcher instead would split a job whose own launcher is unknown to us. A name of 15 bytes is completed from the file's.

**Cost.** A world of one is also refused if a launcher that we don't know has started it inside a larger job, or inside a rank of `-pmi-port`, until the outer variables are unset.

**Tests.** `a_rank_is_not_alone_on_the_word_of_a_launcher_that_has_not_started_it` in `config/tests.rs`, and `a_compiled_wrapper_whose_name_begins_as_a_launchers_is_none` in `crates/coscatter-cli/tests/worlds.rs`. Both failed without the fix.
