# A replaced process heard *disk* for a round that the job had failed as *restarted*

**Found by** the simulator, in seed 101204073 of *blight* at c5f75ab.

**How it showed.** No disk could save a veto. Rank 0 was paused before it read the news, and replaced, and all others crashed. The job failed the round as *restarted*. The old process woke, read its socket, and gave *disk*.

**Cause.** The reason was on no disk and in no process that a survivor could reach. That is the limit of [failing disks](dead-disks.md). The judge allowed it if the replaced process heard first, and not if it heard last.

**Fix.** The judge was wrong, and the library is unchanged. The process could have heard just before its pause, with nothing else different. Holding the news back after a pause would not help either: behind a cut it is as late,
with no pause to notice, and while no disk takes a write no peer can confirm more than it did. Both hear a failure, and the old process is then shut out.
The judge now allows this only to a replaced process, for its last round, if that is a veto which it was told is unsaved, and the job gave the round to a restart while most voters' disks were failing or lost.

**Cost.** None.

**Tests.** `a_replaced_process_that_wakes_to_a_veto_which_no_disk_took_hears_a_failure_and_is_shut_out` in `crates/coscatter-sim/src/scale/scenes/vetoes.rs` stages it, and failed without that allowance.
It also shows that the judge still catches a saved veto, and a process that is still its rank.
