# A slow disk stopped the log

**Decision.** A voter answers heartbeats at once, also while it saves. All its other messages still wait for the save.

| option | why not |
|---|---|
| A longer election timeout | Any constant has a disk that is slower, and every death of a leader would take longer to hear of. |
| No check of the quorum by the leader | The `raft` crate ties it to the lease, by which followers ignore a voter that comes back and campaigns. |
| Hold back only acknowledgements of entries | The crate requires a new leader's log to be saved, so requests for votes must wait too. Elections don't need it: without a leader no entry comes, so the saves end. |
| **Answer heartbeats at once** | Chosen. Such an answer acknowledges no entry, so nothing is decided on it. |

## The problem

`a_restarted_seed_shuts_out_an_older_process_by_what_its_store_says` failed once on a heavily loaded machine. The older process was shut out, but no rank
began the second epoch in 60 s, and none warned. Over 3,000 repeats passed: crowded on two cores, starved on one, and with random delays between the steps.
**Those all slowed the cores, and none the disk.** The simulator's syncs take 200 ms at most.

The older process was a wrong guess too. What matters is that the test has four voters and kills one, so the old log needs all three others to hand over.

The `raft` crate marks all of a follower's messages as due only after its save, and we held them all. A leader that hears from no majority
in 700 ms steps down. The acknowledgement then comes to a rank that no longer leads. The next leader appends an entry of its own, which must be saved, and so on for ever.

| each sync takes | a restart, with one slow follower of the three: before | now | a round, with five slow voters: before | now |
|---|---|--:|---|--:|
| 0.5 s | 1.6 s | 1.6 s | 1.5 s | 1.5 s |
| 0.8 s | **none in 60 s** | 2.5 s | 2.4 s | 2.4 s |
| 1.1 s | **none** | 3.4 s | 3.3 s | 3.3 s |
| 1.5 s | 8.9 s with one follower, **none** with the other | 4.6 s | **none in 60 s** | 4.5 s |
| 5 s | **none** | 15.1 s | **none** | 15.0 s |

These are the simulator's, from the jobs of `cargo test -p coscatter-sim --lib slow_disks`. With syncs of up to 70 s a restart took two to five of them, also if rank 0 or two voters restarted.

With real processes, a preloaded library made rank 3's `fsync` and `fdatasync` sleep for 1 s. The test then failed as it had that once: the older process shut out,
no second epoch, no warning. With the cure it passes. Nobody timed the disk in the first failure, so that it had this cause is likely, and not proved.

`a_rank_with_23_wards_waits_only_for_its_own_slow_disk` failed once with the cure, at 23.5 s against 23.4, and passed after unrelated commits. That is [the luck of its deal](catching-up.md#a-rank-loads-its-own-blocks-while-it-waits-to-be-taken-in):
200 deals have a mean of 21.46 s without the cure and 21.47 with it, and 3 and 1 of them are over the limit. The test is unchanged.

## Left

- If the old log takes over 10 s to hand over, rank 0 calls the roll again. With syncs of 8 s and more, one restart so failed round after round, until [bug 27](bug-27-epochs-for-ever.md) was fixed.
- Only an open round warns. A rank that waits in `World::join` says nothing until its timeout.
