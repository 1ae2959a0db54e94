# An allreduce in doubt committed on one rank and failed on the other

**Found by** a test of the Python module.

**How it showed.** A rank's deadline passed in the first round of a long allreduce. `outcome` said that it had committed, so the rank went on, while the other was still in the gather. After a mismatch both called again, and two steps were summed.

**Cause.** *In doubt* named a round whose commit did not end the call. The advice that all must call again could not be followed, since nobody told the others. `shared` had the same mistake. Each round also had the whole deadline anew, and a refusal for memory had none.

**Fix.** `api/steps.rs` serves allreduce, `shared`, `grid` and `wants_checkpoint`. It has one deadline for the call. An allreduce or `shared` that is left before its last round queues a round that fails as *gave up*, and *in doubt* names that.

A commit in doubt left `shared` and `wants_checkpoint` with no way to their result. They now go on from that round when they are called again, as `grid` did. All three wait for it, where `grid` began a new round if the outcome was not yet known.

**Cost.** An allreduce that commits in doubt gives that rank no values. To replay it would be a guess, since the next step may pass equal values.

**Tests.** `a_call_that_is_given_up_before_its_last_round_names_a_round_that_fails` and `an_allreduce_has_the_same_outcome_on_all_ranks_wherever_its_deadline_passes` in `crates/coscatter/tests/end_to_end/places.rs`, and `an_interrupted_question_is_answered_when_it_is_asked_again` in `bindings/tests/programs/outcomes.py`. Seen to fail without the fix. A test in `api/shared.rs` stages a doubt in the last round. The single deadline has no test, which would have to be timed.
