# Posts fill the seeds' links during a recovery

**Found by** the chaos test, with 40 hosts at 2 Mbit/s. With seed 1045301 the first commit came 12 and 19 s after a restart, where promise 9 allows 5 s and the fetch.

**Cause.** While a membership check is open, every member posts up to 16 claims to every seed twice a second, each time on a new connection. The gap allows a job a thousand posts a second, whatever its links.
A capture at the test's switch showed the links into all three seeds' hosts full for 12 s on end, and 40 to 70% of that went to the seeds' ports. Those hosts are also the top of the tree, so the recovery's own messages wait there, and the posts go on.

**Fix, in part.** Members of a job of over 16 ranks, but for rank 0, wait 50 ms for each rank between their posts, and 2 s at most. Seeds 1045301, 1045303, 1045305 and 1045307 then passed, in one run each, with 4.6 s at most.
Seed 1000005 still took 7.8 s after many ranks, and rank 0 among them, had restarted at once.

**Test.** `members_that_wait_for_a_recovery_leave_most_of_a_slow_link_to_the_seed_free` counted 108 kB/s of posts for one seed without the fix. The simulator gives posts no time on a link, which is why it never missed the promise.

**Cost.** A member's lost post is repeated after up to 2.5 s, where it was 0.6 s.

**Still open** for restarts of many ranks: `known_issue_many_joiners_leave_most_of_a_slow_link_to_the_seed_free`.

## Restarts of many ranks

**Cause.** A count of the simulator's posts showed two more floods. After each hello, a seed sent rank 0 every claim that was not yet on a roster, which came to 220 kB in the first second. And joiners that were on the roster went on posting 16 claims to every seed.

**Fix, in part.** In a job of over 16 ranks a seed passes on at once only those who have just announced themselves, and the rest every 0.25 s. A joiner on the roster slows down by steps to the members' pace.

| | before | after |
|---|---|---|
| simulated posts for rank 0, kB/s: the first 2 s; later | 196; 97 | 66; 29 |
| real seconds until the commit, in three jobs each | 8.1, 8.2, over 10 | 5.8, 5.8, 7.1 |
| of those, from the second start | 4.7, 5.2, not seen | 3.3, 3.2, 3.1 |

The real jobs had only the last fault of seed 1000005, at a load of 35 to 80. There 22 of 40 ranks lose their disks, stop as *stores missing*, and start a second time. The checker counts both starts against the 5 s.
Two whole runs of that seed still took 7.0 and 8.9 s, of which the second start had 4.7 and 7.1.

| also tried, on top | seconds | |
|---|---|---|
| Membership checks that follow each other back off to 0.5 s. | 6.3, 6.7, over 5.8 | No gain. |
| At least 0.15 s between any two posts. | 4.9, 5.5, 8.9 | No clear gain, and it would slow every large start. |

**Test.** `the_posts_of_a_restart_of_many_ranks_leave_most_of_a_slow_link_to_rank_0_free` fails without the fix.

**Cost.** In such a job, rank 0 can hear hearsay 0.25 s later. A joiner's lost post is repeated after up to 2.5 s, and its list of missing ranks can be that old.

**What that left.** A capture showed rank 0's link still nearly full, and over half of that was posts with their connections. Every member also tells every joiner of its predecessor, which the expected failure above counts.

## Both ways of rank 0's link

**Cause.** A log of every real post and order showed that two floods keep each other going. Rank 0 began 25 membership checks in 7 s, each with 4 kB for every child, and the last waited behind the others.
Meanwhile each refusal of a joiner's claim made it greet all seeds again, and those passed every hello on. So the amended claims came slowly, and each began one more check. That is why neither cure above gained anything by itself.

**Fix**, in jobs of over 16 ranks. The real jobs had only the last fault of seed 1000005, and both starts count.

| each on top of the last | seconds until the commit |
|---|---|
| before | 9.9 |
| Membership checks are 0.4 s apart. | 5.6, 6.3 |
| A refusal that changes no claim is answered at most every 0.4 s. | 5.1, 6.2 |
| A seed passes on hellos that change no claim only every 0.25 s. | 4.5, 5.3 |
| A joiner does not repeat the roster's claims. As it is now, it does once its posts are seldom. | 3.8, 4.1, 4.3 |

The second and third alone gave 7.6 s. The whole seed took 11.4 s before, and then passed eight runs of nine, with 4.1 to 5.4 s where 5.7 are allowed. The other took 5.9 s, at a load of about 300.

**Test.** `a_restart_of_22_of_40_hosts_takes_under_1_5_s_of_rank_0s_link_of_2_mbit`. Without the fix it counts over 430 kB in and 195 kB out, where it allows 375 and 175.

**Cost.** In such a job, a start or a restart that needs another membership check waits up to 0.3 s longer for each.

**Still open.** The margin is thin. Every member still tells every joiner of its predecessor, so the expected failure stays.
