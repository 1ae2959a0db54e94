# A rank that misses the very first of its unnamed cases is summed with the others

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed, but for cases within one process.

**Found by** the check of how jobs start.

**How it shows.** Cases have no names and the same arguments. One rank's first case dies before its join, or the rank passes over it, or has its threads take turns in another order.
Its first join then meets the others' first: 11 for 2. Each later join is refused, so such a program gets an error in every run, with or without the fault.

**Cause.** Each rank makes one join with the same name. That is just what the ranks of one case do whose inputs differ.

**Fixed: a case that dies.** As the library is loaded, it counts how often the rank's script has run this command (`world_id/runs.rs`). Ranks with different counts do not begin a world.
A count, and not a refusal, since all ranks may run their program once without a join. It costs a look at the ancestors at each load under a launcher, and two empty files under a script.
Test: `a_rank_whose_very_first_case_dies_before_its_join_does_not_take_the_next_to_the_others`.

**A check of that fix found** that it counted a process twice if that executed itself again, and stopped named worlds that had run before. Neither is counted now.
It also missed another path to the program, and a second try that resumed the last case's store. `test_next_case.py` has all but the path.

**Fixed: [a script's cases that differ in a variable](bug-script-passes-over-its-first-case.md).**

**Still open: cases that differ only within a process, or in their input files.** No fix is possible. In the test below, rank 0 has the cases 1 and 10, and rank 1 only 10.
Up to the wrong sum, each makes the very calls, in the very surroundings, of a job with one case in which rank 0 adds 1 and rank 1 adds 10. That job is the guide's first example, and must give 11.
To demand a name of every world would break every program, and a name that is held constant is summed all the same.

**Test.** `known_issue_a_rank_that_passes_over_the_very_first_of_its_unnamed_cases_takes_the_next_to_the_others`.

**Still open: cases of one name, of which the first dies.** No fix is possible. `app || app` on one rank, beside one `app` on the others, is a repeat of the named case and must join. A name waives the variables, so that ranks can have their own.
`test_known_issue_cases_of_one_name_stay_apart_if_the_first_dies_before_its_join` shows it.

**Fixed under `coscatter run`: [a variable that only the script's last command has](bug-variable-of-the-last-command.md).**
