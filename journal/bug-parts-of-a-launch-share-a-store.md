# Split communicators, and the ranks' own small worlds, resumed each other

**Found by** the check of how jobs start.

**How it showed.** Two halves of a communicator with one `COSCATTER_STORE` gave 2 and 2, for 2 and 20. Four ranks that each ran a world of one, or an inner launcher, all reported the first one's result.

**Cause.** Each took `rank-0`, and waited for its lock as for a dying predecessor.

**Fix.** A world that has fewer ranks than a launch around it, or runs in a task of a job array, records that part with its name, as in `app.py@rank-2` (`launchers/enclosing.rs`). Any other part is refused, also in a later launch in which it comes first. That name, as `COSCATTER_WORLD`, resumes the store from anywhere.

**Test.** `the_small_worlds_of_two_ranks_do_not_share_a_named_store`, `the_tasks_of_a_job_array_do_not_share_a_named_store`, `test_two_halves_of_a_communicator_do_not_share_a_store`.

**Cost.** An array whose tasks are meant to resume each other needs the first task's name.
