# Bug 12: the next run revived a job that had closed, and their writes were summed

**Found by** the review that opened this round.

**How it showed.** A rank was cut off in its `close`. The others closed, and began the program's next run. The straggler took them for its own ranks, heard that the close had failed, and retried into their round.

**Cause.** A `close` is a yes, but was not recorded as one, so the straggler vouched that nothing had been decided. With stores that stay, the close was adopted, and still given to it as a failure.

**Fix.** If no log works, every running process has agreed to close in the open round, and either a log has that close or most voters' stores are gone, those processes are dismissed at the roll call.
Their `close` ends in doubt, and they stop as *may have closed*. Nothing is saved, so the newcomers inherit nothing. Rank 0 counts only once it has proposed the close.

**Cost.** If most voters crash and lose their disks (in a bare job: crash) while all survivors wait in `close`, the survivors now stop, where the job went on. So they do if most crash just as the close is being logged. Neither can be told from the next run.

**Tests.** `a_rank_that_has_missed_the_close_takes_no_part_in_the_next_run` in `crates/coscatter-sim/src/scale/scenes/closes.rs` failed with the fix switched off. `a_close_that_some_survivor_has_not_called_fails_when_most_voters_restart` guards against stopping too often.
The older cure for [a close that raced a seal](bugs-found.md#a-close-that-raced-a-seal) had no test. It has one in `commit/council/tests.rs`, which failed without the cure. It drives one council, and is no scene of a whole job.

## Two regressions, found by a tester of that fix

**Results were lost for good.** Three of five voters lost their disks while all others waited in `close`. The dismissed processes were the only witnesses that nothing had committed unheard, so every later start stopped as *log lost*.
They must still stop: the newcomers may be the next run, in other folders. But one with a named store now seals its epoch and saves its last yes first, and that counts as a witness at the next start.
The close then reads as failed, though the lost voters may have heard it go through. A temporary store gets no such word, since it must not be resumed after a close.

**One crash ended the job.** Half of the voters crashed as the close was proposed, and the survivors stopped because their own logs had it.
The close now fails, and can be called again, if the leader that appended it is running and has not heard it decided, the running voters meet every majority, and no log has a later term. Nobody can then have heard it.
The tester proposed to count the logs that have the entry. That would fail a close that had gone through, if one voter came back on an old disk, which is within the tolerance.

**Cost.** A save before such a stop, about 10 bytes in that state, and a term in the evidence of a rank that has called `close`.
As a byte in every rank's evidence it moved the timing of `costs_follow_what_moves_at_64_hosts`, whose smallest storm went from a skew of 1.145 to 1.156, past its bound of 1.15. That margin is still as thin.
If the leader is among the half that crash, and a log has the close, the survivors still stop, and all ranks must be started again:
the leader may have heard it and left. The model check has no close.

**Tests.** In `closes.rs`: `ranks_that_stop_in_a_close_still_vouch_for_the_results_in_named_stores` and `a_close_fails_and_can_be_called_again_if_half_of_the_voters_crash_as_it_is_proposed` failed without these fixes.
`temporary_stores_of_a_job_that_may_have_closed_are_not_resumed` guards bug 12.

## A close that every log showed ended in doubt

**Found by** a tester of the operator's tools. A rank missed its close, and the others were started again on their stores. It stopped as *may have closed*, with an error that blamed a deadline.

**Fix.** If a store has heard the close, or most voters' logs end with it and none is lost, rank 0 sends that ledger down in place of the dismissal. The running processes hear it, and leave as usual. The error names no deadline.

**Cost.** One more order on the wire.

**Tests.** `ranks_that_have_missed_the_close_hear_it_from_the_logs_of_the_next_run` failed without it. On intact stores, `a_rank_that_has_missed_the_close_takes_no_part_in_the_next_run` now expects the close, where it expected the stop.
In the tester's script the rank now closes and exits with 0. The script still fails, since it looks for that in another rank's output.

## The store of a rank that missed the close

**Found by** a tester of the fixes to the store. A rank that was killed in a close that went through left its temporary store. The next run with that key resumed it (two ranks), or stopped as *log lost* (more).

**Cause.** By itself it is the store of a job that has crashed and lost its other disks, which must resume or stop so. Its log need not have the close, and a close in one log need not have committed.

**Fix.** A rank that closes first leaves a *tombstone* in `TMPDIR`: an empty file whose name has the id of the epoch that closed, and a tag of the key.
Tombstones go up the tree at the next run's roll call, before anything is saved. A rank whose store's last epoch is that very one renames it to `*.closed-*`, and joins again within the same call.
[Not if it may be a backup](#backups-were-set-aside). Tombstones have a message of their own, so other jobs' messages keep their sizes.

**A tester of this fix lost data by it.** Its first form deleted every store of that history whose epoch had no greater number. But numbers don't order two lines of one history, as after the test of a backup, or a run on a leftover.
Now only the id counts, and nothing is deleted. `a_tombstone_is_in_the_way_of_no_store_of_an_earlier_epoch` guards that.

**Cost.** Wire version 14. One empty file for each machine and run, up to 1,024 for a user, a sync of `TMPDIR` at the close and a listing at the join. Not timed.

**Tests.** In `end_to_end/tombstones.rs`: `the_temporary_store_of_a_rank_that_missed_the_close_does_not_bring_the_job_back`, which was the expected failure, and `one_machine_that_saw_the_close_keeps_the_next_run_from_the_stores_on_all_others`.
Neither the simulator nor the model check has tombstones.

## Backups were set aside

**Found by** a tester of the second form. A backup of the epoch that closed was set aside if one host was restored empty, and the job started from nothing. If it was restored whole, and its first start was killed as it saved the new epoch,
some stores were set aside, and rounds read as *lost*. And the closed job was resumed if no rank had got to remove its store, as when the sync of `TMPDIR` hangs.
The checker of the promises reached *lost* by crashes alone: all ranks were killed in the close, and the run that resumed them as it saved its epoch.

**Cause.** The roll call guessed from the number of stores whether they were a backup. Any number can be either.

**Fix.** No store whose last epoch has a tombstone is resumed, however many there are. It is set aside only if it is surely what the close has missed: the very folder that saved its state, by device, inode and birth time,
under the same boot, and with no promise of a later epoch. Otherwise its rank stops before anything is saved, and names the store, the tombstone and both ways out.
A tombstone no longer excuses a store beside a rank's own, since a backup whose machines had changed places started from nothing too.

**Cost.** A backup of a closed job's temporary stores resumes only once the tombstone is deleted; a whole one used to resume at once. After a reboot, or without birth times, a store that missed the close must be removed by hand.
Ranks without such a store wait for those that have stopped, until their join times out.

**Tests.** These failed without the fix: `a_closed_job_is_not_resumed_though_no_rank_got_to_remove_its_store`, and the three that begin with `a_backup_`. The older tests staged a missed close by a copy, and now keep the very folder.
The half of one that had a whole backup resume beside its tombstone now expects the stop, and then the same results.

## What stays open

Each has a test that begins with `known_issue_`, in `end_to_end/tombstones.rs` or, for the reboot, in `store/writer.rs`. Nothing is deleted in any.

| the store that missed the close | then | why |
|---|---|---|
| No rank finds its tombstone. | resumed, or *log lost* | It has the bytes of a crashed job. No fix can lift that. |
| It is of an earlier epoch. | the same | The job may have gone on there, and the close have been a copy's. The first form lost data by this. |
| It is met after 16 more runs. | the same | A roll call carries only so many. Asking for the stores' own epochs would take another step, and was not tried. |
| Its machine has rebooted. | its rank stops | The machine may have been restored from a snapshot. |
| The machines have changed places. | the run stops | Only its own rank opens it, and can tell it from a backup. |
| The next run is another program. | its rank stops | It is refused before any roll call. |
| A rank of a running job restarts on it. | that rank stops as *forked* | Tombstones count only while no rank is running. |

A volume that is rolled back to a snapshot, with no reboot and under its old device number, has the very folder. If another machine has the tombstone, that store is set aside, with a warning: nothing tells it from one that missed the close.
That is a cost of the tombstones, which stay since the old bug summed two runs after a mere kill. `known_issue_a_backup_that_is_restored_into_the_very_folders_of_a_closed_job_is_set_aside` shows it.
