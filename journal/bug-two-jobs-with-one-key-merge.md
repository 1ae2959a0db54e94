# Two jobs that shared a key file and a range of ports merged, and wrong sums committed

**Found by** a tester of the operator's tools.

**How it showed.** One job's rank 0 died, and a second run of the program, with its own seeds and stores, got its port. The first job's survivors took the second's ranks for their own, restarted.
Rounds then committed the sum of both inputs.

**Cause.** A post named no addressee. Survivors post to a dead rank's last address, and whoever listened there with the key took their claims in.

**Fix.** A post names the incarnation that it is for, and any other process drops it. Its sibling: in one range of ports, a rank may get the port of the other job's seed. So a post to a seed names
that seed's port, and a rank drops one that names its own port. Jobs with the same key and the same seeds are still one job: that is all that names a job, unless [`mpirun` or `srun` does](bug-another-world-of-the-launch.md).

**Cost.** The wire's version is 12. A restarted rank 0 that gets its old port hears of the survivors only through a seed, as it does on any other port. Time was not measured.

**Tests.** `a_rank_of_another_job_with_the_same_key_that_gets_a_dead_ranks_port_or_a_seeds_joins_only_its_own` in `end_to_end/succession.rs`. Seen to fail without the fix.

**A tester of this fix found** that one seed in common was enough for two jobs of `coscatter run` to merge. Their ranks now compare the list as it is written, so it must be spelt alike on all machines.
Ranks that are started by hand compare none: their lists may differ, since any rank's address serves as a seed. Test: `two_launches_with_one_key_and_one_seed_in_common_both_finish` in `crates/coscatter-cli/tests/worlds.rs`.
