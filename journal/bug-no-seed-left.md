# A job that had left all its seeds' hosts never met again

**Found by** the simulator, and then by an outside test of starts and restarts. Spares had replaced both seeds' hosts. All ranks crashed, were restarted on good stores, and timed out in their joins.

**Cause.** Nobody listened at a known port. Launchers kept only the voters' own ports, which died with them.

**Fix.** While no seed's host is on the roster, the voters' hosts listen at the seeds' port, and all ranks greet those *reserve seeds*. Launchers keep them in their stores. A process that misses its peers also greets its last voters once in each timeout, and so hears that it is superseded without a seed.

**Test.** `test_a_job_that_has_left_the_hosts_of_all_its_seeds_meets_again` in `bindings/tests/test_moves_returns.py`, which fails on 0.2.0. The simulator no longer names a new seed for the job, nor kills replaced processes. Seed 4 of `--fault-mix spares` then showed that reserve seeds alone do not reach a host that was cut off together with the only seed.

**Cost.** Such a job holds the seeds' port on up to five more hosts. So does one whose seeds are on a network that its ranks do not use.

**Not chosen.** A rank's saved state names only the next three ranks, which mostly share its host.
