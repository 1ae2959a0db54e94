# A script that passed over its first case took the next to the other ranks

**Found by** the check of how jobs start.

**How it showed.** Each rank ran `VALUE=1 ./app; VALUE=10 ./app`, and one left out the first. The sum was 11, for 2 and for 20.

**Cause.** A world's default name has the arguments and no variables, and [the count of runs](bug-first-join-of-unnamed-cases.md) can't see one that never began.

**Fix.** Ranks begin a world without a name only if they agree in each variable that some rank's script has changed. Those that place a rank do not count (`launchers/ambient.rs`). Ranks that differ warn at once, say what to set, and wait out the join, since either may be ahead.

[One digest of those changes failed](bug-scripts-changes-compared-whole.md). What a script sets before an `exec` [is seen only under `coscatter run`](bug-variable-of-the-last-command.md).

A running world does not compare them: a script may set others for a restart, and that must go on.

**Test.** `test_a_rank_whose_script_passes_over_its_very_first_case_is_not_summed_with_the_others`.

**Cost.** `SEED=$RANK ./app` looks the same. Such a wrapper needs `exec`, or a `COSCATTER_WORLD`.
