# Reinstalled seed hosts started afresh, and ousted the live job

**Found by** a test of rolling maintenance with real processes, in network namespaces. Release 0.2 has it too.

**How it showed.** Three hosts, all of them seeds, were drained onto spares. They came back together with empty disks, and ran their old
commands without `--via`. They founded a new history, and committed from step 1. Within seconds every rank of the live job stopped as
*superseded*, just as after a good return. So its commits were dropped in silence, though its stores stayed whole on the spares.

**Cause.** No member held a seed, and rank 0 greeted the seeds only every 3 s. Newcomers that filled a roster in that gap knew of no job. When
the two histories met, each seat went by age alone.

**Fix.** The voters of such a job greet the seeds four times a second, and a job of several launchers waits 1 s before it begins a new history.
The newcomers so hear of the members, [ask for their seats](seats.md), and catch up one after the other.
If a new history begins all the same, as behind a cut or without launchers, the older job calls its roll. If all answer, it keeps its seats, and the younger stops as *forked*.

**Tests.** `test_seed_hosts_that_come_back_together_take_their_ranks_back_in_turn` with real processes, and `a_job_keeps_its_seats_against_ranks_that_meet_unheard_even_if_it_lacks_one` in the simulator.

**Cost.** The first start of a stored job under `coscatter run` on several machines takes 1 s longer. A job that has left all its seeds' hosts dials each of those up to twenty times a second.

**What failed.** A first repair only made the members stop as *forked*. Having them refuse to yield is not enough either, since both jobs would then run.
Nor may any job with a working log win: two hung hosts of three would wake and end the run that an operator has begun in their place.
