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
