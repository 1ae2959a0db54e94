# Bug: a hung host whose stores were copied committed a round that the job had failed

**Found by** a tester of the operator's tools, after the review had suspected it.

**How it showed.** The host of two of three voters hung. Its ranks were started on copies of their stores, and the third heard the open round fail. The host woke, and its callers got that round as a commit.

**Cause.** A voter counted as sealed if a process had its store's id, since that would hold the lock. A copy has the id, and a lock of its own.

**Fix.** **In part.** The saved state records which lock its writer held: the machine's name, and the folder's inode and birth time. If these differ, the store is a copy until it stores another epoch.
A copy's log is still evidence. But if copies and lost stores together are most of the voters, and every survivor has voted for a round that is undecided, all stop as *unfenced*.
No outcome can be given there: the old voters may commit that round, or fail it.

**Still open:** if no rank survives, the job goes on, and old voters that only hang can still commit the open round. To every new process that looks the same as a job that crashed and was then moved or restored,
which must resume. Refusing it would need a setting by which the user vouches for the old processes' death. The error of the first case asks for just that, before a restart of all ranks.
An old process that has given that commit stops as *forked* once it reaches a seed, so the loss is not silent.
A volume's snapshot on a machine of the same name is not seen as a copy either.

**Cost.** Most voters that restart at once on other machines, as on a shared file system, now stop the job if a round was open and voted for. A restart of all ranks resumes it. About 20 bytes in the saved state.

**Tests.** In `crates/coscatter-sim/src/scale/scenes/forks.rs`: `voters_on_copied_stores_fail_no_round_that_their_hung_predecessors_can_commit`, which failed with the fix switched off, and
`known_issue_a_whole_job_that_restarts_on_copies_of_live_stores_fails_a_round_that_the_old_voters_commit`. `a_copy_of_a_store_has_its_id_and_another_lock` tests the store.

## A `close` got past it, found by a tester of that fix

A close is no yes, and the rule of [bug 12](bug-12-closed-job-revived.md) counted lost stores but not copies. So a survivor heard its close fail, and the old voters woke and decided it.
That rule now counts copies too, and the survivor stops as *may have closed*. It costs what the rule above does: all ranks must be started again.
`voters_on_copied_stores_fail_no_close_that_their_hung_predecessors_can_decide`, in `closes.rs`, failed without it.
