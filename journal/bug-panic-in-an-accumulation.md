# A panic with an accumulation open ended the whole job

**Found by** a test of the Rust library as a user has it.

**How it showed.** The other ranks heard *bad input*, which programs do not retry, so `--max-restarts` did not help.

**Cause.** The unwinding dropped the accumulation, which refused its round before the process had ended.

**Fix.** After a panic the refusal waits for the rank's next collective call, or for the timeout. A rank that ends before that has crashed like any other.

**Cost.** If a program catches the panic and makes no call, the others hear of it one timeout later. A thread waits for that long.

**Tests.** `an_accumulation_that_a_panic_drops_is_a_crash_if_the_rank_ends_and_otherwise_bad_input` in `crates/coscatter/tests/end_to_end/places.rs`. Seen to fail without the fix.

A panic in a callback, and an exception in Python's block, are promised to be bad input, and still are.
