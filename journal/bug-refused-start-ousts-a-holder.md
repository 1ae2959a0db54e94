# A start that was refused had first ousted a block's last holder

**Found by** reading the rules for spares, and by the simulator's drains.

**How it showed.** A spare's rank joins after its lease has ended, or replaces a rank that was started by hand. If the partner had no copy just then, the only one was given up.
Once [no epoch began without a block's last holder](bug-restart-on-replaced-stores.md), the late rank stopped instead. But the holder had stopped as *superseded* by then, and the job waited for somebody to start it again.

**Cause.** Ages settled the seat before anything else was asked.

**Fix.** While a replaced store is catching up, ranks tell a newcomer that its predecessor may be needed. A newcomer on another store then asks that process, and holds back for as long as it says so (`membership/directory/last_holders.rs`).
It takes over once all have caught up. A holder that lacks blocks itself, or misses a rank, gives way at once, since the newcomer may be the cure.
A poll through the leader, as spares have, was not needed: every rank knows which stores are catching up. The simulator's next fault no longer waits for a spare's late ranks.

**Tests.** `a_newcomer_on_another_store_leaves_the_last_holder_of_a_block_alone_until_that_has_a_second`. `a_late_start_beside_the_last_holder_of_a_block_stops_and_loses_nothing` now has that holder hang.

**Cost.** In that window a newcomer waits for the fetch, or for 1 s if its predecessor is silent.

**What stays.** The later start still wins over a holder that hangs, and over both holders of a block if they are replaced at once. It then stops as *stores missing*, and loses nothing: `known_issue_newcomers_for_both_holders_of_a_block_oust_those_before_they_stop`.
