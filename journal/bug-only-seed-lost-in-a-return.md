# Open: the only seed's host loses its disk during another's return, and stops both

**Found by** an outside test of [the fix for other hosts](bug-restart-beside-a-return.md), in 3 of 3 runs.

**How it shows.** Of three hosts with two ranks each, one returns from a spare. Another, which is the only seed, restarts at once on an empty disk. The new ranks of both stop as *stores missing*. No result is changed.
If that host stays away for 0.5, 1.5 or 4 s, it is missed first, and the job goes on. So it does if another host is the seed.

**Cause.** Its launcher finds nobody at the seeds and knows no voters, so it starts its ranks as for a new job. No voter is asked, and so none holds it back. By reading, it is the same if the returning host is the only other seed.

**No fix was tried.** That launcher has nobody to ask, so the voters would have to turn such ranks away from the roll call. It was found too late to test that.

**Test.** `test_known_issue_a_return_gives_way_to_the_only_seeds_host_that_restarts_on_an_empty_disk`. It pauses the other hosts while that one restarts, or a busy machine would let them miss it first.
