# Bug 49: a job that was refused for its size changed the stores

**Found by** the review that opened this round.

**How it showed.** Each `job` file lost its mark of a close.

**Cause.** Opening a store recorded the new start, tidied the files and rewrote the state. The number of ranks and the settings are checked only after that.

**Fix.** Every store that has a history now waits with all that until the core's first write, as one that had lost its name already did. Opening only writes the state's own bytes over themselves, so that a disk that takes no write still fails the join at once.

**Cost.** One more sync at a start; not measured.

**Tests.** `a_job_that_is_refused_for_its_size_changes_no_byte` in `crates/coscatter/tests/end_to_end/outsiders.rs`; `a_start_that_never_writes_changes_no_byte_of_a_store_with_a_history` in `crates/coscatter/src/store/tests/outsiders.rs`. Seen to fail without the fix. `a_store_is_worth_resuming_while_it_has_a_whole_block_and_its_last_start_did_not_close` expected the bug, and now expects the mark to go with the first save.
