# Open: a rank that misses the very first of its unnamed cases is summed with the others

**Found by** the check of how jobs start.

**How it shows.** Cases have no names and the same arguments. One rank passes over the first, dies before that join, or has its threads take turns in another order.
Its first join then meets the others' first: 11 for 2. Each later join is refused, so such a program gets an error in every run, with or without the fault.

**Cause.** Each rank makes one join with the same name. That is just what the ranks of one case do whose inputs differ.

| option | why not |
|---|---|
| compare what the rank's script has set in the environment | `VALUE=1` against `VALUE=10` looks like `DEVICE=0` against `DEVICE=1`. It would refuse ordinary wrappers, and miss input files and loops within a process. |
| a note when the library is loaded | It [was there](world-id.md), and missed a rank that ended before that. |
| every world must be named | It breaks every program, and a name that is held constant is summed all the same. |

These were weighed, and not built. Within one process no fix is possible, since the library sees the same calls in the right program and in the wrong one.

**Test.** `known_issue_a_rank_that_passes_over_the_very_first_of_its_unnamed_cases_takes_the_next_to_the_others`.
