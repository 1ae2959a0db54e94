# The second case of a loop resumed the first, once `--store` was given

**Found by** the check of how jobs start.

**How it showed.** The manual's loop with a `COSCATTER_WORLD` for each case gave 4 and 4, for 4 and 40.

**Cause.** A store recorded only the job's name.

**Fix.** It also records the world's name, and which start of a rank last wrote to it (`store/owner.rs`). Another world is refused, and so is a second join in one start, which covers cases without names. The new fields follow the old record, under a checksum of their own, so older stores are read as they are, and go to the first world that asks.

**Test.** `the_second_case_of_a_loop_is_refused_the_named_store_of_the_first_in_that_launch_and_the_next`, `cases_without_names_do_not_share_a_named_store_within_a_launch`.

**Cost.** Phases that mean to resume each other need one name, and a higher `COSCATTER_RESTARTS` for each.

**Not chosen:** a subfolder for each world. A program in phases would then have started from nothing, in silence. Two launches on one named store are still one job under any arguments: that is how a job gets more steps.
