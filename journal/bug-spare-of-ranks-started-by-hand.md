# A spare was refused by ranks that were started by hand

**Found by** a check of [the fix](bug-spare-of-the-next-case.md) that caused it.

**How it showed.** It was told that it differed in a variable that was the same.

**Cause.** Such ranks showed no traits, which read as a lack of every variable.

**Fix.** They show those of their own processes.

**Test.** `test_a_spare_serves_ranks_that_were_started_by_hand`.
