# A panic in the drop of an input hid the round's failure

**Found by** a test of the Rust library as a user has it.

**How it showed.** A program caught the panic of an input's `Drop` in `wait`. The round had failed, but the rank never heard so, and its next step was summed with the other's retry.

**Cause.** The failure counted as heard before the input was dropped.

**Fix.** The input is dropped first.

**Cost.** A collective call within that `Drop` is cancelled by the failure.

**Tests.** `a_panic_in_the_drop_of_an_input_leaves_the_failure_to_the_next_call` in `crates/coscatter/tests/end_to_end/places.rs`. Seen to fail without the fix.
