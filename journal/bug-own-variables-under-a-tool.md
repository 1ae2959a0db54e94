# Ranks with their own variables did not meet if one ran under a tool

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** a check of [the fix](bug-variable-of-the-last-command.md) that caused it.

**How it showed.** Under `coscatter run`, a wrapper gave each rank its own `SEED` and executed the program, on rank 0 under `timeout`. The ranks waited out the join.

**Cause.** Any process above a rank was taken for a script that may have another case to run. So the other ranks' variables counted against it.

**Fix.** `timeout`, `time`, `perf`, `strace` and `ltrace` run one command. A rank with only those above it counts as one that its script has executed.

**Cost.** Ranks with their own variables, some under one of those tools and some under another wrapper, now need a `COSCATTER_WORLD`.

**Test.** `test_each_rank_may_have_its_own_variables_with_a_tool_on_only_one`, which failed before.

## What stays

Any other wrapper on only some ranks. Nothing shows whether it will run another case. Two ways were rejected by reading, since each brings back summed cases, which are worse than a refusal:
undoing the first fix, and counting only shells, which misses drivers in other languages.

**Test.** `test_known_issue_each_rank_may_have_its_own_variables_with_an_unknown_tool_on_only_one`.
