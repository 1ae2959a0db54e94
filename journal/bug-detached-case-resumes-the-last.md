# Open in part: a case in the background resumed the last one's store

**Found by** a check of the guards of stores, which saw it once with `setsid` under `mpirun -n 1`.

**How it showed.** A rank's script detached its second case. That printed the first one's sum. It repeats under both MPIs and `coscatter run`, once the case's parent has ended before the join.

**Cause.** A store knew a rank's start by the process that the launcher had started. A detached process has lost that ancestor, and passed for a new start.

**Fix.** The store also records the launcher's own id for the start, and either one counts. MPICH has none, so its socket to the rank stands in.

**Test.** `test_a_case_that_has_lost_its_ancestors_shares_no_store_with_another`.

**What it can't see.** A detached case under a launcher without an id, or under MPICH with its descriptors closed.
No fix for that has been tried. `test_known_issue_a_detached_case_shares_no_store_under_a_launcher_without_an_id` shows it.
