# Open: a job hangs if ranks crash during a slow return

**Found by** an outside test of returns whose ranks load unevenly, in 9 of 9 runs.

**How it shows.** Of three hosts with two ranks each, one returns from a spare. Its rank 2 shuts out the spare's, while its rank 3 is still loading. Both ranks of another host crash, and are restarted at once.
Rank 3 loads for longer than the lease lasts, so its launcher ends both. Then nobody starts rank 2. Rounds fail as *unreachable*, and no launcher ends or says more. Nothing is lost.

It passed without the crash, with a load that is shorter than the lease, with four or five hosts, with one crashed rank, and in a drain, in one run each.

**Cause,** by reading only. A restarted voter records no lease, so none is renewed or granted. `free_ranks` lets no return that has begun go on without one.
The spare's launcher should take rank 2 back once the voters call its succession failed. Why it does not was not traced: one voter that says *pending* would be enough.

**No fix was tried.** It was found too late to test a change to the rule for taking ranks back, where a mistake [ousts a living successor](bug-rank-taken-back-from-its-successor.md).

**Test.** `test_known_issue_a_job_goes_on_after_ranks_have_crashed_in_a_return_that_outlasts_its_lease`. Its first form failed to show the bug in 5 of 24 runs on a busy machine, of which one gave no verdict in 90 s. In the one that was read, the return gave way early and the spare took rank 2 back. So it now pauses the other hosts while the ranks restart.
