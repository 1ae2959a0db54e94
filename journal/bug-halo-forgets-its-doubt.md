# `resume` denied rounds of a halo that had no outcome yet

**Found by** a check of recorded calls against the promises, a test of the Rust library as a user has it, and by reading.

**How it showed.** `resume` gave a usage error after a refusal or an overdue `begin` had been in doubt. A commit could also be lost on one rank: after a call that was turned away, after Rust's `wait` with unfit fields, and after an exception within `with halo.begin(...)`.

**Cause.** Only the usual way through a call recorded a doubt, and every call cleared the record before it had been made.

**Fix.** Every error of a round goes through one function, and the record is cleared only by a call that was made. Rust's `wait` gives its round up if it refuses the fields. Python keeps the round of a block for `resume`.

**Cost.** None.

**Tests.** `a_halos_round_is_resumed_after_an_exception_has_ended_its_block` in `bindings/tests/programs/outcomes.py`. Seen to fail without the fix. `resume_gives_the_failure_of_a_refusal_and_of_an_overdue_begin_that_were_in_doubt` and `a_commit_outlasts_a_wait_with_unfit_fields_and_a_call_that_is_turned_away` in `crates/coscatter/tests/end_to_end/halos.rs` were not run without it.

The first idea was to apply the round when an exception ends the block. A program that repeats the block after a later call in it has failed would then count its ghosts twice.
