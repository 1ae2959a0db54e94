# A job hung if ranks crashed during a slow return

**Found by** an outside test of returns whose ranks load unevenly, in 9 of 9 runs.

**How it shows.** Of three hosts with two ranks each, one returns from a spare. Its rank 2 shuts out the spare's, while its rank 3 is still loading. Both ranks of another host crash, and are restarted at once.
Rank 3 loads for longer than the lease lasts, so its launcher ends both. Then nobody starts rank 2. Rounds fail as *unreachable*, and no launcher ends or says more. Nothing is lost.

It passed without the crash, with a load that is shorter than the lease, with four or five hosts, with one crashed rank, and in a drain, in one run each.

**Cause.** The returning launcher asked again and again. With the restarted voters away no poll could win, but the voters that ran recorded each lease.
So one of them always called the succession *pending*, and the spare's launcher never took rank 2 back. No drain is planned while another rank is away, which is why drains passed.

**Guessed wrongly:** that the restarted voters said *pending*. The simulator's launchers never hear those, and it showed the bug at the first try.

**Fix.** A poll for a drain or a return asks no voter while too few could answer. The rule for taking ranks back is as it was.

**Tests.** `a_job_goes_on_after_ranks_have_crashed_in_a_return_that_outlasts_its_lease`, in the simulator and with real processes.
