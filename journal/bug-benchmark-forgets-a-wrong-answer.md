# Bug: the benchmark forgot a wrong answer, and exited with 0

**Found by** a tester of the operator's tools.

**How it showed.** A run found wrong cells. The same command on the same store went on after that step, and said that every check had passed.

**Cause.** A committed report was taken for a step that had passed. The verdict lived only in rank 0's memory.

**Fix.** If the last commit is a report, rank 0 judges it again, and if it is wrong refuses the next round. So it stays the last commit, for every later start.

**Cost.** One more read of a report at a restart.

**Tests.** `a_wrong_answer_is_not_forgotten_by_later_runs_on_the_same_store` in `crates/coscatter-cli/tests/bench.rs`. It failed without the fix.
