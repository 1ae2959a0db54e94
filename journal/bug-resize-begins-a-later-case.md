# A resized launch began a later case from nothing

**Found by** a check of [the rule](bug-start-passes-over-another-history.md) that a resize must resume.

**How it showed.** A script had gone on after a failed case. It was resumed with `--resize` where only that case had its stores, and the next began at step 0. So did the second of two worlds that were open together.

**Cause.** A guess let new cases begin: once a launch had resumed an unfinished world, the last launch was taken to have ended there. An earlier guess, that any later world is new, had failed sooner.

**Fix.** The guess is gone, with its note in `/dev/shm` and its permission in the recovery. A resize begins no world.

**What would not do.** The unfinished case's store could record that a later one has begun. But another launch may have run that one.

**Tests.** `a_resized_loop_begins_no_case_whose_store_is_missing_until_it_is_started_without_the_option`, `test_of_two_open_worlds_the_second_does_not_begin_afresh`.

**Cost.** New cases need a start without the option, or `COSCATTER_RESIZE=no` in the script. The error says so.
