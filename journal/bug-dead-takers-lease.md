# A host that was killed in its return was absorbed only after its own lease

**Found by** a record of clients' requests under random kills, with absorbers.

**How it showed.** A host was taking its ranks back from two absorbers, and was killed with one back and one starting. The next commit came after 18 s, where 6 s are promised.
Meanwhile the launchers advised giving up blocks whose holder was running.

**Cause.** A leased rank counts as no holder, and the dead launcher's lease stood until it lapsed.

**Fix.** A move names a rank that each taker already runs, if there is one. A voter that finds the ports of that host closed counts the share as given back. So it does for an absorber.
While a revoked lease is in a takeover's way, no poll begins, so nobody is told that a holder is lacking.

**Test.** `a_host_that_is_killed_between_two_steps_of_its_return_is_absorbed_in_time`.

**What stays.** The lease of a taker that is silent, or has no rank in the job yet, must still lapse: it may be alive, and about to start its share.
