# Posts fill the seeds' links during a recovery

**Found by** the chaos test, with 40 hosts at 2 Mbit/s. With seed 1045301 the first commit came 12 and 19 s after a restart, where promise 9 allows 5 s and the fetch.

**Cause.** While a membership check is open, every member posts up to 16 claims to every seed twice a second, each time on a new connection. The gap allows a job a thousand posts a second, whatever its links.
A capture at the test's switch showed the links into all three seeds' hosts full for 12 s on end, and 40 to 70% of that went to the seeds' ports. Those hosts are also the top of the tree, so the recovery's own messages wait there, and the posts go on.

**Fix, in part.** Members of a job of over 16 ranks, but for rank 0, wait 50 ms for each rank between their posts, and 2 s at most. Seeds 1045301, 1045303, 1045305 and 1045307 then passed, in one run each, with 4.6 s at most.
Seed 1000005 still took 7.8 s after many ranks, and rank 0 among them, had restarted at once. Joiners post as often as before.

**Test.** `members_that_wait_for_a_recovery_leave_most_of_a_slow_link_to_the_seed_free` counted 108 kB/s of posts for one seed without the fix. The simulator gives posts no time on a link, which is why it never missed the promise.

**Cost.** A member's lost post is repeated after up to 2.5 s, where it was 0.6 s.

**Still open** for restarts of many ranks: `known_issue_many_joiners_leave_most_of_a_slow_link_to_the_seed_free`.
