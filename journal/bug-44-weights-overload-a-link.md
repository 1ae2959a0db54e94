# Bug 44: under a power law, weights overloaded a link

**Found by** the review that opened this round.

**How it showed.** With five of 64 hosts spared, the busiest link took 1.26 to 1.30 times the mean, where it had taken 1.10.

**Cause.** The balancer limits what hosts shed in shares of *merging*. But a cold host's cells hardly repeat, so each entry that it sheds is one more on another link, while the mean is of merged, hot entries. Nothing asked what the links would then carry.

**Fix.** The planner estimates the busiest link with and without the weights. If they add more than one host's part and 2%, it halves what each host sheds, up to twice, and then does without. `Stats::weight` is what was granted. The least weight is 5% again, in the code and in the tests, as before 2e04289.

What no plan can even out remains: the distinct cells of a hot block must all cross its owner's link, and a heavy writer's entries its own.

**Cost.** While some host is spared, rank 0 makes two to four plans in place of one. Several slow hosts are spared less: five of 64 that ask for 0.2 get 0.6 to 0.8. One slow host gets all that it asks for. Time was not measured.

**Tests.** In `plan/tests/weights.rs`: `sparing_cold_hosts_under_a_power_law_overloads_no_link`, which failed without the fix, and `weights_add_little_to_the_busiest_link_under_any_workload_and_one_slow_host_gets_its_own`.
