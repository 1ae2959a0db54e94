# Open: reinstalled seed hosts start afresh, and oust the live job

**Found by** a test of rolling maintenance with real processes, in network namespaces. Release 0.2 has it too.

**How it showed.** Three hosts, all of them seeds, were drained onto spares. They came back together with empty disks, and ran their old
commands without `--via`. They founded a new history, and committed from step 1. Within seconds every rank of the live job stopped as
*superseded*, just as after a good return. So its commits were dropped in silence, though its stores stayed whole on the spares. Hosts that
come back 10 s apart catch up.

**Cause.** No member holds a seed, and rank 0 greets the seeds only every 3 s. Newcomers that fill a roster in that gap know of no job. When
the two histories meet, `Contender::meet` settles each seat by age alone, as it compares epochs only within one history. Only a process that
has not joined holds back for a commit, and only for one of its own (`Directory::spares`).

**What to do.** Give `--via` to a host with an empty disk, or bring the hosts back one at a time.

**Test.** `known_issue_a_live_job_gives_way_to_ranks_that_have_all_started_afresh`, in the simulator.

**Tried, and not merged.** A member that yields to a process which has joined another history stopped as *forked*, with its last commit, and
the winner logged a warning. That changed no message. With real processes, all three members said so and all three newcomers warned, in three
runs of three. The simulator's recovery scenes passed, as did 1,600 seeds each of `duplicate-rank` and `disaster`. But the case that found the
bug still failed: the live job stops, and the new one goes on from step 0.

**Letting the live job go on** was thought through, and not built. If members only refused to yield, both jobs would run. All ranks of the
new history must stop together, though they have commits too. That is a new rule for seats, which the model would have to check.
