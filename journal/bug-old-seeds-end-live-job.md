# Drained seed hosts that came back together ended the running job

**Found by** an outside test of moves. Three hosts, all seeds, were drained onto spares, and then ran their commands at once. The spares' ranks stopped as *superseded*, and the old hosts' as *log lost*.

**Cause.** The old hosts reach no seed but themselves, so they start without leases. Since [they wait for heirs](bug-resume-ignores-spares.md), they stay long enough to oust the live ranks. The launchers of those are the heirs, but started a wanted rank only if an earlier launcher had noted it.

**Fix.** The old hosts' ranks [ask for their seats](seats.md), and get them one after the other. A launcher also starts its own superseded members when the job wants the store of one.

**Tests.** `test_seed_hosts_that_come_back_together_take_their_ranks_back_in_turn` and `ousted_members_start_again_once_the_job_wants_the_store_of_one`.

**Cost.** That of the rule for seats.

**What failed.** The first repair had only the launchers' part. The live ranks were still ousted, and the job could still end: with two ranks on each host (2 of 3), and with two seeds and an untouched third host (1 of 3).
