# Open: two starts of rank 0 in one instant never settle

**Found by** the simulator, in one of 2,000 seeds: `cargo xtask sim --replay 41000082 --fault-mix drains` at a374fa8b.

**How it shows.** Rank 0's machine is the only seed. It restarts the rank within a microsecond of a launcher that takes it over, and the other process joins first.
Neither ever stops. Every 2.2 s a round fails as *restarted*, and a few commit in between. Nothing is lost.

**Cause,** from a trace of `Contender::meet`. Ages cannot order two starts that are closer than a post is slow, so the process that has not joined should yield to the member after asking for 3 s.
But a seed also hears of the member from the other ranks, and such hearsay does not say that it has joined. So after 1 s the seed's process prevails by silence, and takes a greater name.
The member does the same 1 s later. The time for which a rival has been asked is kept by its name, so each new name begins that count again.

Those rules are as in 0.2, and the test below fails at 05218b91 too.

**No fix was built.** The count could be kept by a rival's first name. That changes who may hold a rank, and came too late for a full run of the simulator.

**The test** is `known_issue_of_two_starts_of_rank_0_in_one_instant_one_stops`. It stages the two starts, and both processes still run two minutes later.
It has only that half: there the member keeps its name, and the job is not disturbed. 220 staged variants did not meet the renaming.
