# The batch script's spare died of a hung node's lock

**Found by** an outside test of the manual on a real Slurm. With a shared `COSCATTER_STORE`, a node hung. The spare's rank met its lock, and the spare ended for good.

**Cause.** A rank could not take a folder whose lock was held, and a spare took a rank that could not join for the end of its job.

**Fix.** A process to which the job is moving a rank fences the lock's holder, by [the next state file](state-files.md). Its launcher says in the logbook which ranks have a lease.
A member that finds itself fenced tells its launcher that it is superseded. So it is not restarted against its successor, and is taken back if that never joins.
Any spare gives back ranks that cannot join, and waits on.

**Tests.** `bindings/tests/test_moves_shared_store.py`, and `test_a_spare_takes_over_a_node_that_hangs_with_its_locks_on_the_shared_store` in `test_batch_script.py`, which fails on 0.2.0.

**Cost.** On a shared store, a drain that fails after its taker has opened a folder restarts that rank.

**The fix broke** a return now and then. A process that was fenced in mid-round reported that its disk had failed, so the round failed as *disk*, and programs gave up. A whole run of the tests found that.
Such a write now gets no answer, and the process stops: `a_store_that_is_fenced_in_mid_round_reports_no_failure_of_its_disk`, which fails without that.

**What failed.** The first fix gave each spare a subfolder, which [hid commits from later jobs](bug-spares-stores-left-behind.md).
