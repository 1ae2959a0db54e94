# Open: a takeover among 256 machines took 23 s

**Found by** [a run on real machines](real-machines.md), of which one was destroyed while a spare waited. The next commit came after 23 to 24 s. Promise 28 allows 15 s, plus the program's start and the fetch, which that run did not time apart.

**The parts**, in the simulator, among 256 hosts of one rank whose program starts at once:

| the lost host | the refusal | then the lease | then the join and a commit |
|---|--:|--:|--:|
| a leaf, a parent or a voter | 11.1 s | 0.2 s | 0.05 s |
| rank 0's | 10.6 s | 0.15 s | 0.1 s |

In a job of five hosts, a spare of eight ranks joined in 1.5 times what its link needs for their blocks and copies.

**Cause.** Not known. The real refusal was on time, after 10 to 12 s. By its sizes, the real fetch should have taken 3 s for each kept round.
That leaves 5 to 9 s for the start, in which the program allocates 4 GB on two cores. No fault of the library was found, and none is ruled out.

**Tests.** `among_256_hosts_a_round_commits_within_the_timeout_and_5_s_of_a_power_loss` and `a_spare_of_eight_ranks_fetches_at_over_half_the_speed_of_its_link`. Both pass, so there is no expected failure.

**With the rotation**, [a second such run](rotation-on-real-machines.md#the-release-on-256-hosts) took 20 to 22 s: 11 to 13 until the refusal, 2.5 until the spare's ranks had joined, and 6.5 more until the commit.
