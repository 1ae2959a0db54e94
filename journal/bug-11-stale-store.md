# Bug 11: the store of an earlier run stopped a running job, or replaced its history

**Found by** the review that opened this round.

**How it showed.** One rank restarted on a machine that had its folder from an earlier run, and all ranks stopped. Before the job's first commit, the running job took that run's history.
The simulator met the same with an old disk of a history that had been wiped (seeds 100207966, 107604118, 107607519 and 1343419944 of *disaster*), and took the stop for one without cause.

**Cause.** Two histories were compared only by whether each had a commit, and not by which was running.

**Fix.** The rule of [bug 01](bug-01-woken-predecessor.md). The newcomer stops alone, with its store untouched, and the error says what to do with it. If no rank is running, all stop and name the minority.
In those four seeds the stop was right: two stores each had commits that the other lacked. The umpire now allows it once disks of two histories can exist, and empties the stores that are named.

A sibling: a rank with another `COSCATTER_JOB` and an empty store joined a running job. A process's claim now has a digest of the name, and a member is replaced only under the name that it had. Ranks may still differ from each other.

**Cost.** Nine bytes or so in each claim, and nine more for its epoch. The error is `Stop::Forked`, not `Disagreement`.

**Tests.** In `crates/coscatter-sim/src/scale/scenes/forks.rs`: `a_newcomer_with_the_store_of_another_run_stops_alone`, `a_running_job_without_a_commit_does_not_take_the_history_of_a_newcomer`,
`a_whole_job_that_starts_with_a_store_of_another_run_names_the_minority`, `an_old_disk_of_a_history_that_was_wiped_stops_the_job_that_has_begun_since` and `a_process_of_another_name_takes_no_rank_of_a_running_job`.
All failed with the fixes switched off. With real processes: `a_rank_of_another_name_on_an_empty_store_is_refused_by_a_running_job`.

## A live rank was ousted, found by a tester of that fix

If the rank's own process was alive, both stopped: the seat changed hands by age, before the roll call judged the store.
A process that has not joined now greets with its store's last commit. One that has begun an epoch of another history refuses it as *forked*, and takes in no claim (`commit/directory/foreign.rs`).
A rank in a `close` refuses nobody, since it may be greeted by the next run.

**Still open:** a store of the job's own history, from before a restore. A seed that lags cannot tell its commit from a later one, so only the roll call can judge it.
A seed whose holder is closing or has not joined also passes on any claim. The cure would be to stop a live member only once its successor has passed a roll call; that was not tried. Nothing is lost.

**Cost.** Up to about 20 bytes in each greeting.

**Tests.** In `scale/scenes/newcomers.rs`: `a_newcomer_with_the_store_of_another_run_leaves_the_live_process_of_its_rank_alone`, whose scene failed without the fix,
and `known_issue_a_newcomer_with_a_store_from_before_a_restore_ousts_the_live_process_of_its_rank`.

**The repeated outside check** found that the refusal at the greeting went too far: one leftover process of a run without commits shut out a whole job on its real stores. Now only a rank whose history has a commit refuses so.
Before the job's first commit, another run's store can therefore still oust a live rank. `a_leftover_process_of_a_run_without_commits_does_not_shut_out_the_job_on_its_real_stores`, in `end_to_end/succession.rs`, failed before that.

In 2 of 9 runs of that tester's script the job is still refused, as in 1 of 8 before the refusal at the greeting. Probably the roll is called before the leftover's successor has been heard of;
that looks like a running job whose other ranks return on foreign stores. Nothing is lost, and the job starts once the leftover is killed.
