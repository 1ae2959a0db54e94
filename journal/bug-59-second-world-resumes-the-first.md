# Bug 59: under `coscatter run`, a second world got the first one's answer

**Found by** a tester of the clients.

**How it showed.** A program that ran one case, closed, and joined again skipped its steps and printed 10 for 1000.

**Cause.** The launcher passed its temporary folder as `COSCATTER_STORE`, so the library kept it at `close`, as one that the user had named.

**Fix.** The launcher also names the folder in `TEMPORARY_COSCATTER_STORE`, and any store in it is temporary (`temporary.rs`). A close first makes the subfolder `after-close-N`, where the next world goes, and then removes the rank's store. So a rank that is killed in between leaves nothing that a later world could find. The printed command to resume sets the variable too. A mark in the folder would have travelled with a copy that the user meant to keep.

**Cost.** An empty folder and one sync for each close. The variable is not a `COSCATTER_*` one, so that programs built with an older library still start.

**Tests.** `a_world_that_follows_a_closed_one_starts_from_nothing_even_if_a_rank_left_its_store` and `the_printed_command_resumes_the_world_that_was_open_and_the_next_starts_from_nothing`, in `crates/coscatter-cli/tests/resuming.rs`. Both failed without the fix.

**A tester of this fix found** that a kept folder, saved and given as `--store`, started from nothing beside the results in its `after-close-1`. A named store now goes on in its last `after-close-N`, if it has one, and is never removed. That costs a listing of the folder at the join. Test: `a_kept_folder_that_is_saved_and_named_resumes_the_world_that_was_open`. Seen to fail without this fix.
