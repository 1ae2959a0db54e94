# Open: a run without a join makes the next try another case

**Found by** a test of [the fix](bug-first-join-of-unnamed-cases.md) that caused it. That fix stays, since it ends a wrong answer.

**How it shows.** Before each try, a rank's script runs the program as a check, with the same arguments and no join. The second try is refused its store, and is advised to do what it did.
After a single such run, the eighteenth try is refused too.

**Cause.** That run looks like a case that died before its join. The count of such runs covers only the last tries.

**No fix was tried.**

**Test.** `test_known_issue_a_case_is_tried_again_after_a_run_that_never_joins`.
