# Open in part: a run without a join made the next try another case

**Found by** a test of [the fix](bug-first-join-of-unnamed-cases.md) that caused it.

**How it showed.** Before each try, a rank's script ran the program as a check, with the same arguments and no join. The second try was refused its store, and was advised to do what it did.
After a single such run, the eighteenth try was refused too.

**Cause.** That run looked like a case that died before its join. The count of such runs covers only the last tries.

**Fix.** Runs are also counted by the variables that the script has set for them. A try goes on if either count is its last try's.
A check that has the try's very variables and arguments still looks like a case that died. The refusal now says so.

**Test.** `test_a_case_is_tried_again_after_a_run_that_never_joins`.

**Cost.** Four empty files in `/dev/shm` for each run, in place of two.

**Still open,** with no fix tried: `test_known_issue_a_case_is_tried_again_after_a_check_with_its_very_variables`.
