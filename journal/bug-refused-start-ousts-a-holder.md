# A start that was refused had first ousted a block's last holder

**Found by** reading the rules for spares, and by the simulator's drains.

**How it showed.** A spare's rank joins after its lease has ended, or replaces a rank that was started by hand. If the partner had no copy just then, the only one was given up.
Once [no epoch began without a block's last holder](bug-restart-on-replaced-stores.md), the late rank stopped instead. But the holder had stopped as *superseded* by then, and the job waited for somebody to start it again.

**Cause.** Ages settled the seat before anything else was asked.

**Fix.** A newcomer on another store [asks for the seat](seats.md), and gets it only once each block has another holder. It still passes a holder that hangs.
If it is then refused, all ranks strike that from its claim, so the holder keeps its seat when it wakes. The simulator's next fault no longer waits for a spare's late ranks.

**Tests.** `a_newcomer_on_another_store_leaves_the_last_holder_of_a_block_alone_until_that_has_a_second`, `newcomers_for_both_holders_of_a_block_replace_those_one_after_the_other`
and `hung_members_get_their_seats_back_from_newcomers_that_were_refused`.

**Cost.** A newcomer waits for the fetch, or for 1 s if its predecessor is silent.

**What failed.** The first repair had a newcomer ask only while a replaced store was catching up. So both holders of a block could still be ousted at once.

**Still open.** A copy of the claim can outlive the refusal, and a member that wakes stops for it. In the simulator it lies in a post that was sent before the refusal, and has waited for the paused member. And if most voters hang while a survivor has an open vote, all stop as *log lost*.
With two of three hosts paused for 7 s beside reinstalled seeds, each happened in 1 of 7 runs. No store was changed. The simulator showed the first until [the job's id](job-id.md) made such newcomers wait, and no longer does. Nothing shows that the real case is cured.

A real post needs a handshake, so there the copy must lie elsewhere. Eight more real runs did not show it. A member can also wake between the newcomer's claim and its refusal, when no copy is stale.
**No fix was built.** A member that has just woken could give a newcomer 3 s to be refused. That would make the test pass, but nothing shows that it cures the real case.
