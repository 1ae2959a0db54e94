# One wrapper kept its ranks apart, and an `unset` did not

**Found by** a check of [the fix](bug-script-passes-over-its-first-case.md) that caused it.

**How it showed.** Under Open MPI on two machines, a wrapper exported what the user's shell already had, and the join timed out. Cases that differed by an `unset` were still summed.

**Cause.** Ranks compared one digest of what their scripts had added. That depends on what each machine had before.

**Fix.** Each rank sends three bytes for each variable while it joins. What one script has added or removed must be so on the others, however it came to be.

**Test.** `test_ranks_meet_though_one_had_the_wrappers_variable_before`, `test_a_variable_that_a_script_unsets_tells_its_cases_apart`.
