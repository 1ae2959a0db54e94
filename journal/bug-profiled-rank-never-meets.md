# A rank under `perf record` did not meet the others

**Found by** a check of [the fix](bug-script-passes-over-its-first-case.md) that caused it.

**How it showed.** The join warned of other variables, and timed out.

**Cause.** `perf` sets some for its child, as a script does for a case.

**Fix.** Those no longer count. Another tool that sets its own needs a `COSCATTER_WORLD`, as the warning says.

**Test.** `test_a_wrapper_may_place_each_rank_and_in_a_named_world_set_anything`.
