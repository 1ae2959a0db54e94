# Bug: one leftover process turned the job's next launch away

**Found by** a developer of the launcher, from a tester's lead.

**How it showed.** A job under `mpirun` had a key and seeds of its own. It ended, but one process lived on, and took the seed's port. The ranks of the next `mpirun` stopped after 3 s: "they were launched as another job". That breaks promise 11.

**Cause.** Since [launches are kept apart](bug-another-world-of-the-launch.md), any process that had joined spoke for a running job, and met no successor.

**Fix.** A process that has lost its job says that it may give way, so the newcomers wait. If it is still so 0.2 s later, it stops as *superseded*, and lets go of its seed and its store. It does not wait for its own successor, which may be late, or be waiting for that store. A voter has lost its job if it misses half of the voters, and any other rank if it misses its parent; and only if nobody listens at the address of any rank that it misses.

**Cost.** If two jobs run at once with one key and the same seeds, and one has lost half of its voters or a rank's parent, the other can stop a rank of it. A leftover whose peers have only fallen silent, as with their machines, [stays](#peers-that-have-only-fallen-silent). Leftovers that still have a working log are a running job, and turn the next launch away.

**Tests.** `a_leftover_process_gives_up_its_seed_and_its_store_to_the_next_launch` in `crates/coscatter-cli/tests/worlds.rs`. It failed without the fix.

**A tester of this fix found** that a second launch ended a job with a paused rank, which is why silence no longer counts (`a_job_with_a_paused_rank_does_not_give_way_to_another_launch`). Two leftovers took 3 s each, longer than a successor waits for its store. `two_leftover_processes_give_way_before_their_successors_give_up_on_their_stores` fails without the shorter wait.

## Peers that have only fallen silent

**How it showed.** In the simulator, three of four machines lost power, and the next launch began on spares, with their stores on a shared file system. The fourth rank turned it away.

**Tried, and undone.** A paused rank holds its store's lock. So silence counted as an end for 3 s, if a process of another launch was waiting to join on the store of one of this job's ranks.
A tester of the core then ended a live job with one dead rank and one paused, by starting its command again: the dead rank's store said nothing of the other.
To ask for the store of *each* silent rank would cure that. But a copy has the name of its store, so the test of a backup with the job's key and seeds would still end a job with paused ranks. A refused launch is the lesser harm.

**Tests.** In `scale/scenes/leftovers.rs`, `a_second_launch_on_the_jobs_stores_does_not_end_a_job_with_paused_ranks` failed with that rule. The bug is `known_issue_a_leftover_whose_peers_are_only_silent_turns_a_launch_on_their_stores_away`.

**What no fix can lift.** If the launch has none of those stores, the leftover sees just what a job with paused ranks sees when a second job is given its key and seeds. Giving way after any time of silence was the first fix, and ended such a job:
`known_issue_a_leftover_whose_peers_are_only_silent_turns_a_launch_on_other_stores_away`. To give up the seed and live on would still keep the successor from its store, and leave a job that wakes with no seed for its restarts; that was not tried.
