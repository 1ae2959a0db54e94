# A host that died during a drain stopped the job

**Found by** an outside test of spares and drains. The host with the drained one's copies died while the spare was starting. The drained ranks stopped as *superseded*, and no holder of their blocks was left running.

**Cause.** A launcher gave up a superseded rank at once, though the successor had only greeted the job.

**Fix.** The launcher stays until an epoch has the successor. If the voters miss the rank and have no lease for it, the launcher starts it again on its store.

**Test.** `test_a_drained_host_takes_its_ranks_back_if_the_holder_of_its_copies_dies_meanwhile` in `bindings/tests/test_moves_drains.py`, which fails on 0.2.0.

**Cost.** The job first waits for the lease to run out, which takes the timeout and 5 s.

The case that showed it gives its spare a variable of its own, for which [a spare is now refused](bug-spare-of-the-next-case.md). With one `COSCATTER_WORLD` for all, as the changelog advises, and no other change, the job went on after 4.2 s in three of three runs.
