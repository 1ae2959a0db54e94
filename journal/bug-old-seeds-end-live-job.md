# Drained seed hosts that came back together ended the running job

**Found by** an outside test of moves. Three hosts, all seeds, were drained onto spares, and then ran their commands at once. The spares' ranks stopped as *superseded*, and the old hosts' as *log lost*.

**Cause.** The old hosts reach no seed but themselves, so they start without leases. Since [they wait for heirs](bug-resume-ignores-spares.md), they stay long enough to oust the live ranks. The launchers of those are the heirs, but started a wanted rank only if an earlier launcher had noted it.

**Fix.** A launcher also starts its own superseded members when the job wants the store of one.

**Test.** `ousted_members_start_again_once_the_job_wants_the_store_of_one`. The outside test passes, 3 of 3.

**Cost.** The live ranks are still ousted, and resume from their last commit. The old hosts' launchers exit as superseded, and must be run again, one at a time.

**Still open.** The job can still end in two variants. With two ranks on each host (2 of 3), one rank is back before the other has ended, and meets [the refusal that precedes the wait](bug-resume-after-spares-and-absorbers.md). With two seeds and an untouched third host (1 of 3), no launcher takes its rank back. By reading, a `Courier` asks no seed while a voter answers, and so never hears the new rank 0. That variant has no test.
