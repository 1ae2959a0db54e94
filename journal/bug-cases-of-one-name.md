# Cases that shared a job's name, or a process, were summed

**Found by** the check of how jobs start.

**How it showed.** With one `COSCATTER_JOB`, a rank whose first case died took its second into the others' first: 11 for 2. A process that passed over its second case gave 110 for 20.

**Cause.** The job's name replaced the command in the world's. Within a process, worlds of one name were told apart only by counting.

**Fix.** The job's name is added to the command. A process can use a name once, as a script could already, and the count has left the id.

**Test.** `a_name_for_the_job_does_not_make_its_cases_one_world`, `a_second_join_of_a_process_needs_a_name_since_its_rank_may_have_passed_over_a_case`.

**Cost.** Ranks with their own arguments need `COSCATTER_WORLD`, and so does a process's second world. [The very first join](bug-first-join-of-unnamed-cases.md) stays open.
