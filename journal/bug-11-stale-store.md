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

That left stores from before a restore, and seeds that are closing or joining. It has since been [replaced](#the-newcomer-holds-back).

**Cost.** Up to about 20 bytes in each greeting.

**Tests.** In `scale/scenes/newcomers.rs`: `a_newcomer_with_the_store_of_another_run_leaves_the_live_process_of_its_rank_alone`, whose scene failed without the fix.

**The repeated outside check** found that the refusal at the greeting went too far: one leftover process of a run without commits shut out a whole job on its real stores. Now only a rank whose history has a commit refuses so.
`a_leftover_process_of_a_run_without_commits_does_not_shut_out_the_job_on_its_real_stores`, in `end_to_end/succession.rs`, failed before that.

A tester of that fix showed that a leftover with a commit still did, and so did any whose successor came a second late: the roll was called with the leftover on it.

## The newcomer holds back

**Cause.** A seed judged the store, and could know too little. And one process passed for a running job.

**Fix.** Nobody gives a member's seat to a process until that has settled with the member. So the newcomer now judges its own store, by the epoch that comes with each refusal of its claim (`commit/directory/foreign.rs`).
If that epoch lacks its commit and is not among its ancestors, it does not settle, and greets the member. Any rank that has joined may answer (`commit/newcomers.rs`):

| the answer | the newcomer |
|---|---|
| The job's log works. | stops alone as *forked*, when it has heard that twice in half a second |
| From the member: the log may not work, but I stay. | waits, and warns |
| That rank is away, or gives way. | takes the seat, and the roll call judges it |
| None for 3 s; or for 1 s, if it has only hearsay of the member's epoch. | the same |

A roll call that finds such newcomers in a job with no log no longer stops them at once. For 3 s, and a timeout more if they are most ranks, the running processes give way to their successors.
Then the roll is called again, and can end only if none has. A process with neither a commit nor most voters gives way at once.

**What remains.** A successor that comes later than that finds the job refused, with no store changed. Until it comes, the same processes and stores could be a running job whose other ranks
have come back on the wrong stores, and those must stop. Any longer wait has a later successor: `known_issue_a_leftover_whose_successor_comes_late_has_the_job_refused`. A member that is silent for 3 s while no rank can vouch for a working log looks dead, and loses its seat.

**Cost.** Those waits. A rank on an old disk may join 1 s later if the seed's holder is joining too. Not measured otherwise. A new post and a new order on the wire.

**Tests.** In `newcomers.rs`: `a_newcomer_with_a_store_from_before_a_restore_leaves_the_live_process_of_its_rank_alone`, which was the expected failure; five more, for blocks alone, before the first commit,
a seed that is joining or closing, and most voters down; and `leftovers_of_another_run_do_not_shut_out_the_job_on_its_real_stores`, in 72 cases. All failed without the fix, but for the one with most voters down, which the seed's refusal had covered.
With real processes, `a_leftover_process_of_a_run_without_commits_does_not_shut_out_the_job_on_its_real_stores` has its first order of starts again, which had been changed to avoid the race.
