# A run without a join made the next try another case

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** a test of [the fix](bug-first-join-of-unnamed-cases.md) that caused it.

**How it showed.** Before each try, a rank's script ran the program as a check, with the same arguments and no join. The second try was refused its store, and was advised to do what it did.
After a single such run, the eighteenth try was refused too.

**Cause.** That run looked like a case that died before its join. The count of such runs covers only the last tries.

**Fix.** Runs are also counted by the variables that the script has set for them. A try goes on if either count is its last try's.
A check that has the try's very variables and arguments still looks like a case that died. The refusal now says so.

**Test.** `test_a_case_is_tried_again_after_a_run_that_never_joins`.

**Cost.** Four empty files in `/dev/shm` for each run, in place of two.

## What stays

**No fix is possible** for a check with the try's very arguments and variables. Take the runs *check, try 0, check, try 1*. The third may as well be try 0 of the next case, whose input differs and which ended before its join.
Both scripts leave the same notes and the same store, and the second must be refused. The exit status does not tell either: a case may end early with 0.

**Tried in code.** Any higher `COSCATTER_RESTARTS` was let in. That mended this, and the next case then printed the last one's sum in two tests. It was undone.

**Tests.** `test_known_issue_a_case_is_tried_again_after_a_check_with_its_very_variables`, and `test_a_run_that_looks_like_a_check_may_be_the_first_try_of_the_next_case` for its twin.
The first form of the former showed nothing, since its check ended before it loaded the library.
