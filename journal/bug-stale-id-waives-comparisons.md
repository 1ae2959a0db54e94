# An old `--replace=ID` let two cases be summed

**Found by** a check of [the fix](bug-replacement-of-the-next-case.md) that caused it.

**How it showed.** It had stayed in a command. In a new job, that machine's rank passed over its first case, and joined the others.

**Cause.** The id stood in the world's id in place of the script's runs and variables.

**Fix.** It stands beside them.

**Test.** `test_the_id_of_an_earlier_job_waives_nothing`.
