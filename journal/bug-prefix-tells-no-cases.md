# Cases that differed in the variable `PREFIX` were summed

**Found by** a test of the clients and launchers, in 3 of 3 runs.

**How it showed.** A machine that had gone on to `PREFIX=case100` joined the running `PREFIX=case1`.

**Cause.** No process's `PREFIX` was compared, because `perf` sets it for its child.

**Fix.** It is left out only beside `perf`'s own variable.

**Test.** `test_the_variable_prefix_tells_cases_apart`.

**A test of that fix found** that a rank under `perf` then seemed to have unset an exported `PREFIX`, and never joined the others. It now counts with the one that `perf` was given.
Test: `test_a_rank_under_perf_counts_with_the_prefix_that_perf_was_given`.
