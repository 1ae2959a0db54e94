# Open: reinstalled seed hosts start afresh, and oust the live job

**Found by** a test of rolling maintenance with real processes, in network namespaces. Release 0.2 has it too.

**How it showed.** Three hosts, all of them seeds, were drained onto spares. They came back together with empty disks, and ran their old
commands without `--via`. They founded a new history, and committed from step 1. Within seconds every rank of the live job stopped as
*superseded*, just as after a good return. So its commits were dropped in silence, though its stores stayed whole on the spares. Hosts that
come back 10 s apart catch up.

**Cause.** No member holds a seed, and rank 0 greets the seeds only every 3 s. Newcomers that fill a roster in that gap know of no job. When
the two histories meet, `Contender::meet` settles each seat by age alone, as it compares epochs only within one history. Only a process that
has not joined holds back for a commit, and only for one of its own (`Directory::spares`).

**Fixed: the silence.** A member that yields to a process which has joined another history now stops as *forked*, and names its last
commit. A member that prevails over such a process logs a warning. Who gets a seat is unchanged, and so are the messages and the model.
`members_that_give_way_to_another_history_name_the_commit_that_it_lacks` shows it: without the fix, its scene ends with three ranks
*superseded*. The cost is that a leftover of an earlier run, if it has a commit and wakes beside a new run, also stops as *forked*.

**Still open.** The live job stops, and the new one goes on from nothing, so the case that found the bug still fails.
A member still says *superseded* if it yields to a restarted
newcomer that has not yet joined, since that one's claim names no history.

**Letting the live job go on** was thought through, and not built. It is not enough that members refuse to yield: both jobs would then run.
Nor that the new rank 0 stops when the old one says `Standing::Running`: the other seeds keep its claim, to which the old one yields after
the grace, and its launcher may restart it in the new history. All ranks of the new history must stop together, though they have commits too.
That is a new rule for seats, which the model would have to check.

**What to do.** Give `--via` to a host with an empty disk, or bring the hosts back one at a time. If it has happened, end the new job, and
start the job on the stores of the ranks that stopped as *forked*.

**Test.** `known_issue_a_live_job_gives_way_to_ranks_that_have_all_started_afresh`, in the simulator.
