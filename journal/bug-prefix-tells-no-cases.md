# Cases that differed in the variable `PREFIX` were summed

**Found by** a test of the clients and launchers, in 3 of 3 runs.

**How it showed.** A machine that had gone on to `PREFIX=case100` joined the running `PREFIX=case1`.

**Cause.** No process's `PREFIX` was compared, because `perf` sets it for its child.

**Fix.** It is left out only beside `perf`'s own variable.

**Test.** `test_the_variable_prefix_tells_cases_apart`.
