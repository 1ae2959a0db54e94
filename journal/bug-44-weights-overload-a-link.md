# Bug 44: under a power law, weights overloaded a link

**Found by** the review that opened this round.

**How it showed.** With five of 64 hosts spared, the busiest link took 1.26 to 1.30 times the mean, where it had taken 1.10.

**Cause.** The balancer limits what hosts shed in shares of *merging*. But a cold host's cells hardly repeat, so each entry that it sheds is one more on another link, while the mean is of merged, hot entries. Nothing asked what the links would then carry.

**Fix.** The planner estimates the busiest link with and without the weights. If they add more than one host's part and 2%, it halves what each host sheds, up to twice, and then does without. `Stats::weight` is what was granted. The least weight is 5% again, in the code and in the tests, as before 2e04289.

What no plan can even out remains: the distinct cells of a hot block must all cross its owner's link, and a heavy writer's entries its own.

**Cost.** While some host is spared, rank 0 makes two to four plans in place of one. Several slow hosts are spared less: five of 64 that ask for 0.2 get 0.6 to 0.8. One slow host gets all that it asks for. Time was not measured.

**Tests.** In `plan/tests/weights.rs`: `sparing_cold_hosts_under_a_power_law_overloads_no_link`, which failed without the fix, and `weights_add_little_to_the_busiest_link_under_any_workload_and_one_slow_host_gets_its_own`.

## On fast links, weights added 22 to 28%

**Found by** a tester of this fix.

**How it showed.** `coscatter bench zipf --writes 2e6 --cells 4e6` on 8 hosts, one or two of them slow. The busiest link took 8.1 to 8.4 MB, and 6.6 without weights. 16% is allowed.

**Cause.** On a fast link, entries are packed only if their block is relieved. Without weights the second block sheds a little, and its link took 5.4 MB. With them its owner has room enough, and
sheds nothing, so its entries came as they are. In a step in which it shed 5,228 cells, it merged as many entries and took 6.3 MB.

**Fix.** An owner that sheds without weights sheds at least one cell with them. Adding the copies or the sums' remainders to the estimate was tried first, and changed nothing.

**Cost.** Those entries are packed, as they are without weights. Time was not measured.

**Tests.** `an_owner_that_is_relieved_without_weights_is_relieved_with_them_so_that_its_entries_stay_packed`, in the same file, which fails without the fix. The tester's run now adds 6%.
