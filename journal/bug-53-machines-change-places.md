# Bug 53: a job whose machines had changed places started from nothing beside its own stores

**Found by** a tester of the operator's tools.

**How it showed.** A spare machine shifted the ranks of the others. The job began anew without a word, or called blocks *lost* whose copies lay in the next folder.

**Cause.** Rank r opened `rank-r`, and nothing looked at the folders beside it.

**Fix.** When no running log hands over, each new process looks at those folders before it promises the epoch. If one has blocks of this job, is on no rank's card, and was in the epoch that the job goes on from, or the job has none, all stop with `Stop::CannotJoin`, which names the folders and the host.
No rank has stored the new epoch by then, so the old order resumes with everything. A job that stops with *log lost* names such folders in a warning. Folders from earlier epochs, or of another history, stop nothing.
The job does not use the folders itself: a process would have to hold several ranks' locks and logs.

**Cost.** A job now stops also where the copies would have been enough to go on. A start lists the store's parent and reads up to 16 states, twice; not measured. The ranks of a machine see all of its folders only if it has at most 16 for each of them.

**Tests.** `a_job_whose_machines_have_changed_places_stops_and_names_its_stores_and_resumes_in_the_old_order` in `crates/coscatter/tests/end_to_end/resuming.rs`. Seen to fail without the fix. `stores_that_a_job_has_done_without_since_do_not_stop_it` guards the fix.

**Found by a tester of this fix.** A copy keeps its store's id, so old copies won over the newer stores beside them. An unlocked store of a later epoch now stops the job whatever its id. The test is `old_copies_do_not_win_over_the_newer_stores_beside_them`, which fails if neither this rule nor that for the same epoch, below, holds. The latter alone passes it too.

**A tester of this fix found**, as did one of the new format, that stores of an earlier format counted as none, so an upgraded job whose machines had changed places started from nothing. Such a store's epoch can't be read, so it stops a job that has no other history. Test: `a_job_does_not_start_from_nothing_beside_its_stores_of_an_earlier_format` in `crates/coscatter/tests/end_to_end/formats.rs`. Seen to fail without this fix.

**A later tester of the operator's tools found** two more ways to start from nothing. The library's default stores have other names than `rank-R`, and were not looked at. And a store was
ignored unless it had the looking rank's own name for the job, though the ranks of one job may be different programs. A rank now works out the other ranks' folder names from the key, and a store counts if any
rank of the roster has its name. Test: `machines_that_change_places_are_noticed_also_with_default_stores_or_with_a_program_of_its_own_on_each`, seen to fail without the fix.
The unit test that a store of another name is not *seen* now checks that its name is reported, and `the_stores_of_another_job_beside_its_own_do_not_stop_a_job` that it stops nothing.

**A tester of the second fix found** that copies from earlier in the *same* epoch still won. The order to promise now carries the last commit that the job goes on from, which changes the wire, and an unlocked
store that has heard a later one stops the job. Test: `copies_that_were_made_earlier_in_the_same_run_do_not_win_over_the_stores_beside_them`, seen to fail without the fix.

**The later tester of the operator's tools also found** that two machines which came back in each other's places in a *running* job made its kept rounds read as *lost*. A running log needs no store, so nothing looked.
Now a process that is about to join with a lost block stops as *cannot join* if a store beside its own should have that block, and names it. Where the copies are enough, the job goes on as before.
Test: `machines_that_come_back_in_each_others_places_name_the_stores_that_the_running_job_lacks`, seen to fail without the fix.

**A tester of that fix broke it twice.** The refused processes left stores of the last epoch, so that a start of all ranks in the *right* order was refused, and the error's advice replaced the real stores.
A store now stops no such start if the machine has an earlier one of its own, and has committed nothing in the other place. The advice no longer says to remove or replace anything.
And a newer store beside an old copy of it was not named, since both have one id. A rank now reads which blocks each unlocked store beside it has, and goes by those alone.
Tests: `what_a_refused_swap_leaves_does_not_stop_a_start_of_all_in_the_old_order` and `machines_that_come_back_on_old_copies_of_each_others_stores_name_the_newer_ones`, both seen to fail without this.

That left a store which lies only beside ranks that lack nothing. Such a rank now joins only when all have caught up, and stops if any block is lost. The ranks that lack it have joined by then, and read it as *lost*, but no round
commits and nothing expires. It costs a refusal if the lost block is not in that store. Test: `a_store_with_lost_blocks_is_named_also_by_ranks_that_lack_nothing`, seen to fail without this.

## Beside stores whose `state` is gone, empty or unreadable

**Found by** a tester of the operator's tools: swapped machines then started from nothing, in silence. Any error in reading a store had made it count as no store.
**Fix.** One with a block that no process has now counts as one of another format does: it stops a job that has no other history. No cost.
**Test.** `a_store_beside_is_seen_though_its_state_is_gone_or_empty_unless_its_rank_has_it`, which fails without the fix.
