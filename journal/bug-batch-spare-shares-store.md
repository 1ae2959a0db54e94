# The batch script's spare died of a hung node's lock

**Found by** an outside test of the manual on a real Slurm. With a shared `COSCATTER_STORE`, a node hung. The spare's rank met its lock, and the spare ended for good.

**Cause.** The script gave all nodes one store, and a spare took a rank that could not join for the end of its job.

**Fix.** Each spare gets a subfolder. Any spare gives back ranks that cannot join, and waits on.

**Test.** `test_a_spare_takes_over_a_node_that_hangs_with_its_locks_on_the_shared_store` in `bindings/tests/test_batch_script.py`, which fails on 0.2.0. Also `test_a_spare_whose_program_cannot_join_leaves_the_host_to_the_next_and_waits_on`.

**Cost.** The spare fetches its blocks, and to the next allocation the lost node's folders are old disks.
