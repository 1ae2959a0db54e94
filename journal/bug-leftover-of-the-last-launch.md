# Bug: one leftover process turned the job's next launch away

**Found by** a developer of the launcher, from a tester's lead.

**How it showed.** A job under `mpirun` had a key and seeds of its own. It ended, but one process lived on, and took the seed's port. The ranks of the next `mpirun` stopped after 3 s: "they were launched as another job". That breaks promise 11.

**Cause.** Since [launches are kept apart](bug-another-world-of-the-launch.md), any process that had joined spoke for a running job, and met no successor.

**Fix.** A process that has lost its job says that it may give way, so the newcomers wait. If it is still so 0.2 s later, it stops as *superseded*, and lets go of its seed and its store. It does not wait for its own successor, which may be late, or be waiting for that store. A voter has lost its job if it misses half of the voters, and any other rank if it misses its parent; and only if nobody listens at the address of any rank that it misses.

**Cost.** If two jobs run at once with one key and the same seeds, and one has lost half of its voters or a rank's parent, the other can stop a rank of it. A leftover whose peers have only fallen silent, as with their machines, stays, unless [the launch has their stores](#peers-that-have-only-fallen-silent). Leftovers that still have a working log are a running job, and turn the next launch away.

**Tests.** `a_leftover_process_gives_up_its_seed_and_its_store_to_the_next_launch` in `crates/coscatter-cli/tests/worlds.rs`. It failed without the fix.

**A tester of this fix found** that a second launch ended a job with a paused rank, which is why silence no longer counts (`a_job_with_a_paused_rank_does_not_give_way_to_another_launch`). Two leftovers took 3 s each, longer than a successor waits for its store. `two_leftover_processes_give_way_before_their_successors_give_up_on_their_stores` fails without the shorter wait.

## Peers that have only fallen silent

**How it showed.** In the simulator, three of four machines lost power, and the next launch began on spares, with their stores on a shared file system. The fourth rank turned it away.

**Fix.** A paused rank holds its store's lock. So if a process of another launch is waiting to join, and has the store of one of this job's ranks, silence counts as an end for the next 3 s.
The leftover must still miss half of the voters, or its parent.

**Cost.** A copy has the name of its store. So a test of a backup with the job's key and seeds can stop a rank that misses so many at that moment. No format changed, nor the wire.

**Tests.** `a_leftover_gives_way_to_a_launch_that_has_the_stores_of_its_silent_peers` in `scale/scenes/leftovers.rs` failed without the fix. It was also run once with real processes, a stopped peer and a copy of its store.

**What no fix can lift.** If the launch has none of those stores, the leftover sees just what a job with paused ranks sees when a second job is given its key and seeds. Giving way after any time of silence was the first fix, and ended such a job:
`known_issue_a_leftover_whose_peers_are_only_silent_turns_a_launch_on_other_stores_away`. To give up the seed and live on would still keep the successor from its store, and leave a job that wakes with no seed for its restarts; that was not tried.
