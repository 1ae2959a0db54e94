# Bug 51: after a restore, one store from before it made every rank delete the rounds committed since

**Found by** a tester of the operator's tools.

**How it showed.** A job was restored from a backup while one host was down, and committed more. With that host's store back, or only its block files, the job joined on the abandoned history, and deleted the new blocks.

**Cause.** As in [bug 01](bug-01-woken-predecessor.md), the greater epoch number passed for a descendant. Labels were merged into the saved state by the same rule, and a copy of a voter's store counted as sealed by its id alone.

**Fix.** The rule of bug 01, and:

- Labels of an epoch that does not follow the saved state, or that the state has not promised, are evidence of their own. So a backup that is unpacked over newer blocks stops the job.
- A voter counts only if its store has promised the epoch's number. That holds beyond the 64 ancestors too. A job that must stop now does so before the promise, or a second try would pass.
- A new epoch deletes only blocks of its ancestors. Others stay as `orphaned-*`.
- The members that a store remembers shut out only processes of that store's own line of epochs. Otherwise an abandoned store could stop running ranks as *superseded*. (Found by reading, for a fork; seen with the store of another run.)

**Cost.** The start is refused until that store is moved away, where it could in principle have been ignored: nothing tells an abandoned commit from a wanted one. Orphaned blocks take room until they are removed.

**Tests.** In `crates/coscatter-sim/src/scale/scenes/forks.rs`: `a_store_from_before_a_restore_stops_the_start_and_costs_no_commit`, `a_store_from_before_a_restore_stops_only_its_own_rank_of_a_running_job`,
`a_backup_that_is_unpacked_over_newer_blocks_is_not_taken_for_current` and `blocks_of_an_epoch_that_the_job_does_not_descend_from_are_left_to_the_user`. All failed with the fixes switched off.
`an_old_disk_of_the_same_history_is_taken_however_many_epochs_it_has_missed` guards against refusing too much, and `a_block_of_another_history_is_left_to_the_user_for_good` tests the store.

## Two more, found by a tester of that fix

**A restore that missed one voter went on from it, and deleted the restored blocks.** The backup was of the same epoch, so the restored voters passed for ones that lag.
The logs cannot tell: within the tolerance, two lagging voters and two old disks leave one log ahead of four. But every rank stores a block of each scatter, whose label shows the commit before.
So a voter whose store has not given the last scatter but one now counts as lost, and the start stops as *log lost*, with no store changed.

That left a store which is just one scatter ahead: see [below](#one-scatter-ahead).

**A store from before the restore stopped the running ranks**, if no log worked without its rank and nothing had committed yet. Both epochs had the running processes' history, and the one with more commits won.
Now one that descends from a running process's epoch goes first, so the newcomer stops as *forked*. An epoch with all 64 ancestors has the benefit of the doubt.

**Tests.** In `forks.rs`: `a_restore_within_one_epoch_that_misses_a_voter_stops_the_start` and `a_store_from_before_a_restore_stops_only_its_own_rank_also_where_no_log_works_without_it`. Both failed without these fixes.

**The model check then failed**, in two cases within the tolerance: one lost disk, and one voter whose save had failed and whose last block was gone, stopped a running job as *log lost*.
So such voters count as lost only if no rank is running, and they alone are most of the voters. The model is unchanged, and those cases pass again.

## One scatter ahead

**How it showed.** The job went on from the missed voter's scatter, which read as *lost*, and the oldest restored round could expire for it.

**Cause.** The rule above went by labels, and no label shows its own round.

**Fix.** The block itself does. No commit is proposed until every rank has stored a block of that round. So a voter that has neither such a block nor that round in its log has a disk that is old or damaged.
Each rank now says how far its log and its blocks reach. If most voters' fall short of the last scatter in any log, and no rank is running, the start stops as *log lost*. This replaces the rule by labels.

**Cost.** Most voters that lag by the last scatter *and* have lost its blocks now stop the start too, which is beyond the tolerance. A few bytes in the roll call.
The model keeps no blocks, so there each rank may have stored the next round, and only the simulator tries the rule in full. Gathers since the backup still do not count: they leave nothing to lose, and the job goes on after them.

**Tests.** In `forks.rs`: `a_restore_that_misses_a_voter_one_scatter_ahead_stops_the_start`, which was the expected failure, and `a_power_loss_at_any_moment_of_a_scatter_is_not_taken_for_a_restore`.

## Three more, found by testers of recovery and of the operator's tools

| how it showed | cause | fix |
|---|---|---|
| A restore with one empty store and one missed went on from lost blocks, and deleted the restored ones. | Stale voters counted only if they alone were most. | With no rank running, stale and lost ones count together. |
| So did one whose missed store had been through a restart with no commit. | The restored job had used the same number for its own epoch, so its voters seemed to have promised the other. | With no rank running, a voter whose own epoch is another of that number, or of a greater one, counts as lost. |
| After 64 epochs, a store from before a restore stopped the running ranks again. | Every epoch with 64 ancestors had the benefit of the doubt. | Only one whose number is more than 64 above the running epoch's has. |

**If half of the voters are missed, the job must go on**: the restored stores are then old disks within the tolerance. For that, and as a backstop for any wrong choice, a process no longer deletes the blocks that have expired when it joins.
It holds them until all ranks have caught up, and leaves them as `orphaned-*` if a kept block is on no disk. If its disk refuses a block before that, it deletes them, unless it has met such a loss itself.

**Cost.** An old disk has its old blocks and its new ones for the time of the repair. More starts beyond the tolerance stop as *log lost*.

**Tests.** In `scale/scenes/backups.rs`: `a_restore_with_an_empty_store_and_a_missed_one_stops_the_start`, `a_promise_for_another_epoch_of_the_same_number_does_not_make_a_restored_voter_current`,
`a_store_from_before_a_restore_stops_only_its_own_rank_also_after_64_epochs` and `expired_blocks_of_old_disks_are_left_to_the_user_if_later_ones_are_lost_and_else_deleted`. All failed without these fixes.

**A tester of that fix** found that one rank's held blocks could fill a disk that it shares, so that its neighbour never caught up. A rank whose disk refuses a block now tells the others of its host, and they give theirs up too.
So do all when a round fails as *disk*. That is one more message on the wire. `a_rank_gives_up_its_withheld_blocks_when_another_of_its_host_has_no_room_to_catch_up` tests it.

That breaks no promise: the blocks have expired in the history that the job must go on from, and were always deleted. To keep them on a full disk would keep a rank with an old disk from ever joining, which promise 9 forbids.

**A tester of the allowance for running jobs** lost a commit by it, beyond the tolerance, where *log lost* is promised: most voters came back on a tested backup whose epoch had the running one's number.
Only a store whose epoch descends from the running one is excused now. Test: `most_voters_on_a_tested_backup_from_before_the_last_restart_stop_a_running_job`, seen to fail without this.
