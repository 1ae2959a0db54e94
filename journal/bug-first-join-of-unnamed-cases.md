# Open in part: a rank that misses the very first of its unnamed cases is summed with the others

**Found by** the check of how jobs start.

**How it shows.** Cases have no names and the same arguments. One rank's first case dies before its join, or the rank passes over it, or has its threads take turns in another order.
Its first join then meets the others' first: 11 for 2. Each later join is refused, so such a program gets an error in every run, with or without the fault.

**Cause.** Each rank makes one join with the same name. That is just what the ranks of one case do whose inputs differ.

**Fixed: a case that dies.** As the library is loaded, it counts how often the rank's script has run this command (`world_id/runs.rs`). Ranks with different counts do not begin a world.
A count, and not a refusal, since all ranks may run their program once without a join. It costs a look at the ancestors at each load under a launcher, and two empty files under a script.
Test: `a_rank_whose_very_first_case_dies_before_its_join_does_not_take_the_next_to_the_others`.

**A check of that fix found** that it counted a process twice if that executed itself again, and stopped named worlds that had run before. Neither is counted now.
It also missed another path to the program, and a second try that resumed the last case's store. `test_next_case.py` has all but the path.

**Still open: a case that never loads the library, is passed over within a process, or has a higher `COSCATTER_RESTARTS` than the last, and so is its next try.**

| option | why not |
|---|---|
| compare what the rank's script has set in the environment | `VALUE=1` against `VALUE=10` looks like `SEED=$RANK`. It would refuse ordinary wrappers, to guard scripts that fail in every run anyway. |
| that, but only if the script has waited for a child | So has every wrapper that calls `mkdir` or `hostname`. |
| every world must be named | It breaks every program, and a name that is held constant is summed all the same. |

These were weighed, and not built. No exact fix is possible: the library sees the same processes and calls in a right program and in the wrong one.

**Test.** `known_issue_a_rank_that_passes_over_the_very_first_of_its_unnamed_cases_takes_the_next_to_the_others`.
