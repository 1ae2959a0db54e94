# Bug 55: a scratch purge took files that were in use

**Found by** a tester of the operator's tools.

**How it showed.** A purge by access time took rounds that were seconds old. One by modification time took `job` and `state`, and every round then failed as *disk*, for good.

**Cause.** Files were overwritten and never read, or written only once. A deleted `state` was tested for ever.

**Fix.** A block's times are set when it is sealed. Once a second the store's thread looks at all its files, and renews times that are over ten minutes old. It writes a deleted `job` again, and makes and locks a deleted `state` anew. If another file has taken the name `state`, another process may have the store, so the rank stops.

**Cost.** One `stat` for each file and second, and a few for each round; not measured.

**Tests.** `files_in_use_do_not_look_old` and `a_deleted_state_and_name_are_written_again_and_a_replaced_state_ends_all_writing` in `crates/coscatter/src/store/tests/outsiders.rs`; `a_job_goes_on_after_a_purge_of_its_states_and_names_and_resumes_from_those_that_it_wrote_again` in `crates/coscatter/tests/end_to_end/outsiders.rs`. Seen to fail without the fix.

**A tester of this fix found** that the launcher's folder itself still looked old. A rank now also renews the folders above its own, up to the store that was named or the launcher's folder, for one `stat` each a second. Test: `the_launchers_folder_does_not_look_old` in `crates/coscatter-cli/tests/resuming.rs`. A `state` or `job` that was emptied under an idle rank is now written again too: `an_emptied_state_and_name_are_written_again` in `store/tests/outsiders.rs`. Both were seen to fail without the fix.
