# Bug: one host that was restored from a tested backup dropped a commit, or stopped the job

**Found by** a tester of the operator's tools.

**How it showed.** A backup was checked by starting a program on it that only read. Later one host was restored from it. Of three hosts, all ranks stopped with *log lost*, also in a running job.
Of two, the job went on without a commit that the other host's voters had logged, and deleted its blocks.

**Cause.** The test founded an epoch in the backup. That had a greater number than the job's own and descended from it, so it was chosen, and the sound stores passed for old ones.

**Fix.** A store that turns out to be a copy saves in which epoch that was, and the last round that it had heard of or stored (`commit/evidence/copies.rs`). An epoch that descends from such a one, and that no running process has stored, gives way if

- most of its voters' stores have not promised it; or
- half of them have logged a scatter that it lacks, and another of its voters is a copy from before that round. Had it been founded with those logs, it would have the scatter. Had it been founded on older disks of theirs, most voters' disks were old.

Or if half of them are running in another epoch, or have heard of more saved rounds than it has decided.
With a commit of its own, its stores stop as *forked*, and oust no live process. If fewer voters have logged that scatter, a later leader may have overruled it, and the job stops with *log lost*. An empty store for the restored host then resumes it.

That left a last gather, a round that was open at the backup, and snapshots: see [below](#gathers-open-rounds-and-snapshots).

**Cost.** Up to 80 bytes in the saved state of a store that was copied, and about 25 in each distinct account of the roll call. Not measured otherwise. The model has no copies, so only the simulator tries this rule.

**Tests.** In `crates/coscatter-sim/src/scale/scenes/backups.rs`: `a_host_is_restored_from_a_backup_that_has_been_started_and_the_job_goes_on` and
`one_of_two_hosts_is_restored_from_a_backup_that_has_been_started_and_no_commit_is_dropped`. Both failed without the fix.

## Three holes, found by a tester of that fix

| how it showed | cause | fix |
|---|---|---|
| After one more kill, a running job took the test's log, and hung. | The interrupted recovery had made the survivors promise a greater number. | A running voter that has neither stored nor awaits that epoch was absent, whatever it has promised. |
| Of two hosts, rounds that had failed were committed, and survivors stopped as *superseded*. | Half of the voters counted only with a scatter. | They count if they run, or have heard beyond that epoch. |
| A program on a grid commits a gather even to read. The test's epoch then won, and a scatter was dropped. | A commit outranked the rule. | The rule goes first, and such stores are the ones that are named. A newcomer leaves out the ancestors that it shares with its original. |

**Tests.** In `backups.rs`: `a_running_job_goes_on_from_its_own_log_if_a_host_on_a_tested_backup_is_killed_as_it_joins`, `a_tested_backup_on_one_of_two_hosts_does_not_undo_the_failures_that_the_other_has_saved`
and `a_backup_that_has_commits_of_its_own_is_the_one_that_is_named_and_ousts_nobody`.

The tester's two scripts for grids want the job to go on, and so still fail. That would drop gathers which callers were given. It stops with no store changed, and names the restored host, which can then start on empty stores.

## Gathers, open rounds and snapshots

**Found by** a tester of the operator's tools, who judged the limits that the guarantees had gained.

| how it showed | cause | fix |
|---|---|---|
| Of two hosts, a last gather, or a scatter that was open at the backup, read as failed, though a caller had been given it. | Only a scatter's missing block showed that the restored store had not voted. Without that the job guessed. | It stops as *log lost*: if a voter that was absent from the chosen epoch has logged a commit which that lacks, and at most half of the voters have that epoch, on copies. Empty stores for those resume it with the commit. |
| So did any last scatter, if the backup was a btrfs snapshot that was tested on its own machine. | A snapshot has the inode and the birth time of its original, so it was not noted as a copy. | So is a store on another device, or at another path after a reboot, also under `COSCATTER_FENCED`. Its fence is judged as before. |

**Cost.** A job whose stores have moved in the very recovery that overruled a commit now stops within the tolerance, if a voter comes back on an old disk with that commit, before the next scatter and with no rank running.
A reboot that renumbers a device counts as a move. No format changed.

**Tests.** In `backups.rs`: `a_tested_backup_drops_no_last_gather_and_no_scatter_that_was_open_as_it_was_made` and `a_snapshot_that_was_tested_on_its_own_machine_drops_no_commit`. Both failed without the fix.
`a_snapshot_is_told_from_its_original_by_its_device_or_after_a_reboot_by_its_path` tests the store.
With real processes the snapshot's script passes. The two others get *log lost*, and still report the bug, since they take the word "outcome" in that error for an answer.

## Two regressions of these rules

**Found by** the outside check, the first also by chance, with nothing but kills.

| how it showed | cause | fix |
|---|---|---|
| A job whose stores had once been moved, or whose machines had been renamed, committed a round that had failed, or stopped for good, when one old disk came back. So did one with a single restored voter. | Any copy in any earlier epoch, of any one store, passed for the mark of a test. | One rule for all of the above: an epoch was founded on copies only if *every* store that has it was copied in *the very epoch where its line leaves the other's* (`forked_on_copies`). |
| Most voters hung, and were started on a tested backup. The survivor heard the open round fail, and they woke and committed it. | The test's epoch descends from the running one, which excused its stores, and had reset their fences. | A store that was copied in the running epoch has no such excuse. It counts as lost, so the job stops as *log lost*. |

**Cost.** A test is no longer recognised if a restored store was empty in it, or was backed up in another epoch than the rest. Its stores then pass for those of a real restart, but see [below](#five-more-tests-that-dropped-a-commit).
If the job has committed nothing since the backup, and most voters are on it, the job goes on from the test. Nothing then fences hung originals: the test was started on the user's word that there were none.

**Tests.** In `scale/scenes/moves.rs`: `a_job_that_has_once_moved_takes_no_later_epoch_of_its_own_for_a_tested_backup`, in 30 cases, `one_restored_voter_among_originals_does_not_make_an_epoch_that_of_a_tested_backup`
and `voters_on_a_tested_backup_of_the_running_epoch_fail_no_round_that_their_hung_predecessors_can_commit`. All three failed without these fixes.

The simulator was also run once with every restart, or every third, marked as a move: 1,000 seeds each of *disaster*, *storm*, *blight* and *feud*, in both ways. No answer was wrong.
Three seeds of *disaster* stopped as *forked*, where the umpire expects *log lost* or a job that goes on. In the two that were traced, two of three disks were old, and the one sound store had moved, which is just how a host on a tested backup looks. See [below](#stores-that-move-at-every-restart) for the rest.

## A backup that had been tested four times

**Found by** a tester of those fixes. Each test under another host name was noted as a copy, and a store kept only the last four notes. The one that showed the fork was gone, and a commit was dropped.
A store now keeps one for each of the 64 ancestors that an epoch records. Beyond those nothing shows descent at all, as for [any store](bug-01-woken-predecessor.md) that has missed so many.

**Cost.** About 12 bytes in each save and each distinct account for each move, up to 800 or so. **Test.** `a_backup_is_known_for_one_after_as_many_tests_as_an_epoch_has_ancestors` failed without it.

## Stores that move at every restart

`cargo xtask sim --moves` has every restart, or every third, find its store moved. Of the first 20,000 seeds of *disaster*, 90 stopped as *forked* against the umpire. All were beyond the tolerance of the log.
The earlier seed that had not been traced could not be run again. But in 7 of these no old disk explained a fork, so that they might pass for a stop within it. Tracing those led to two bugs.

| how it showed | cause | fix |
|---|---|---|
| A job had moved, and most voters had lost their `state`. It named its one sound store as *forked*, and advised moving that away. | The labels of the others' blocks showed the epoch before the move. So the last epoch passed for a test's, and gave way to one that lacked its last commit. | If both epochs have lost most of their voters, the job stops as *log lost*, and names those of the later one (`mistaken_for_a_test`). |
| A job crashed as it logged a commit, and was backed up. The test gave that commit. One of three hosts was restored, and the job stopped as *forked*, within the tolerance. Found by reading. | A commit counted only if some store had heard it, though the job was about to adopt the log that had it. | With no rank running and no witness, the log's last commit counts too (`keeps`). The job then adopts that log, or stops. |

26 of the 90 still stop as *forked*, each after most voters' disks were lost and some were old. The store that has moved and committed is then just like [a backup that was tested with a grid](#what-no-fix-can-lift). The umpire allows that, with `--moves` alone.

**Cost.** None measured. No format changed, nor the wire.

**Tests.** In `moves.rs`: `a_job_that_has_moved_and_lost_the_states_of_most_voters_names_those_and_not_its_sound_store` and `a_host_is_restored_from_a_backup_that_was_made_and_tested_after_a_crash_in_a_round`. Both failed without the fixes.

## A job that moves as it overrules a commit

This is run 2 [below](#what-no-fix-can-lift), and is now staged: `known_issue_one_of_two_hosts_on_old_disks_can_stop_a_job_that_has_just_moved`. It takes half of the voters on old disks. With fewer, the job goes on:
`a_job_that_moves_as_it_overrules_a_commit_goes_on_with_most_voters`. So it does once the old disks are emptied: `a_job_that_has_stopped_for_an_overruled_commit_goes_on_without_the_old_disks`.

**Tried.** The epoch that overruled the commit names the spares' stores for those voters, where a test of a whole backup names their own. Counting a voter's log only in the second case let this job go on.
But one host's backup can be tested beside empty stores, and the job then dropped a commit that callers had been given: `a_backup_of_one_host_that_was_tested_beside_empty_stores_drops_no_commit` failed. So the stop stays.

## Five more tests that dropped a commit

**Found by** a reviewer, who held the limits in the guarantees against the rule that no commit is dropped in silence. In each, one of two hosts is restored, and the other has logged the last commit, but not heard it.

| the test | cause | fix |
|---|---|---|
| made a scatter | The job did not stop, since *log lost* advises emptying the stores that have that scatter. | It stops as *forked*, which names the scatter (`commit_in_doubt`). |
| was killed as it joined | The other host had promised that number in a recovery of its own, and passed for present. | A promise no longer excuses an epoch that lacks a logged commit. |
| lacked a store | Not every store of its epoch was a copy. | One is enough to stop (`may_have_forked_on_a_copy`). To set an epoch aside still takes all. |
| was one of over 64 | Its epoch no longer recorded where it had left the job's line. | A copy in any epoch then counts. |
| began on backups of two epochs | The earlier stores were copies in another epoch than that of the fork. | A copy that skips the parent of its next epoch is noted as a copy in that parent too (`Origin::note_next`). |

**Cost.** The stop [above](#a-job-that-moves-as-it-overrules-a-commit) is wider. It comes also if only one store has moved, and after later scatters:
`known_issue_one_of_two_hosts_on_old_disks_can_stop_a_job_that_has_moved_and_made_a_scatter`, which was a passing case of `a_job_that_moves_as_it_overrules_a_commit_goes_on_with_most_voters`.
By reading, it can also come with no disk lost: if a later leader has overruled a commit on at most half of the disks, and just those move, store the next epoch and are killed before the rest have. Empty stores for the named ranks then lose nothing.
A job none of whose stores was ever copied or moved meets none of these rules. No format changed, nor the wire.

**Tests.** One for each row in `scale/scenes/doubts.rs`, and with real processes `a_host_on_a_backup_that_was_tested_with_a_scatter_does_not_drop_a_gather_that_the_other_has_only_logged`. All failed without the fixes.

## What can still drop a commit

The stop needs a sign that the restored stores are copies, and that their epoch lacks the commit. Three tests leave none. Each has an expected failure.

- It ran on a snapshot under the name, at the path and on the device of its original: `known_issue_a_snapshot_that_was_tested_in_the_place_of_its_original_can_drop_a_commit`. The disks are those of any job that has overruled a commit and has one host on old ones, which must go on.
- All stores of the restored host were empty as it began: `known_issue_a_backup_that_lacked_the_restored_host_when_it_was_tested_can_drop_a_commit`. They are like a spare's. Only the other host's stores in the test knew that they were copies. An epoch could record that of its founders, in a new format. That has not been tried.
- It was one of over 64 in a row, and those before the last 64 committed that round or a later one: `known_issue_a_backup_that_was_tested_65_times_with_commits_can_drop_a_commit`. A commit from before all recorded ancestors has [the benefit of the doubt](bug-01-woken-predecessor.md), or every store that is so old would stop its job. More ancestors would only move the bound.

## What no fix can lift

Hosts A and B have half of the voters each, and B has logged round r. Two runs leave the same disks.

1. A logs r too, and gives it to its callers. Its disks are lost, and it is restored from a backup on which a test has failed r.
2. A never logs r. B's disks are replaced, and the job, with A on copies, fails r and tells its callers. Then B is back on its old disks.

Each is within the tolerance, and each needs the other outcome. So the job can only stop, and the loss of one host costs a start: `known_issue_one_of_two_hosts_on_a_tested_backup_can_stop_the_job`.

A stop is no answer where run 2 is everyday use. If A's stores show no sign of a copy, run 2 is any job with one old disk, and must go on. That is a snapshot which was tested under the name, at the path and on the device of its original:
`known_issue_a_snapshot_that_was_tested_in_the_place_of_its_original_can_drop_a_commit`. And if B has logged only failures, a stop would save nothing but their reasons.

A test that commits, as `World::grid` does, has given that commit to a caller. Its stores are those of a job that was moved and went on, while the other hosts were restored to before that. To go on would drop a commit in silence, so they stop as *forked*, like the stores of any other run:
`known_issue_a_host_on_a_backup_that_was_tested_with_a_grid_stops_the_job`. So it is if the test has finished a round that was open at the backup, and the job has failed that round, has it in no other log, or is running with it still open.
