# The printed command to resume deleted the results, if the folder had once been opened with `--store`

**Found by** a tester of the operator's tools.

**How it showed.** The launcher kept its default store after a crash. The user looked at it with `--store`, and that run closed. The printed command then deleted every rank's store at the join, and began from nothing.

**Cause.** The fix of [bug 12](bug-12-closed-job-revived.md) takes a temporary store that says *closed* for one whose removal was cut short. But a named store says so too, and one folder can be either.

**Fix.** The record says whether its close kept the store or gave it up. Only one that was given up is removed, at a join or by the launcher.

**Cost.** A new value in the file `job`, which the version before reads as *not closed*. A temporary store of that version whose removal was cut short now counts as kept.

**Tests.** `a_store_that_closed_as_a_named_one_is_resumed_as_a_temporary_one`, in `store/tests/outsiders.rs`. Its body is the old `a_temporary_store_whose_removal_was_cut_short_is_not_resumed`, which passed while expecting the deletion:
it had staged the cut with a named store. That test, and `a_store_is_worth_resuming_while_...` in `store/job.rs`, now use a temporary store's close.
