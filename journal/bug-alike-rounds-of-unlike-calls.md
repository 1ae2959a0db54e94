# Different calls, lengths and shapes committed together

**Found by** a test of the Python module, and by reading.

**How it showed.** On 182 ranks, an allreduce of one value succeeded beside others of 182. An array was summed with its transpose, a halo's complex field with two real ones, and `wants_checkpoint` with an allreduce.

**Cause.** Ranks compared only the scatter or gather that served the call.

**Fix.** A round now carries its `Purpose`: the call, an allreduce's length, which of a halo's values are pairs, and a digest of the axes or the fields. Fortran passes its shape through `coscatter_allreduce_shaped`.

Undivided values go with any division. Otherwise a C rank could not reduce with Python's tables, nor one field of three components meet three fields. So the shape is compared in the survey, and is no part of the digest that names the round's messages.

**Cost.** A few bytes in each report.

**Tests.** `different_calls_are_a_mismatch_though_their_rounds_are_alike` in `crates/coscatter/tests/end_to_end/places.rs`, and `ranks_that_divide_their_values_differently_are_a_mismatch` in `bindings/tests/programs/outcomes.py`. Seen to fail without the fix. Fortran has a case in `shorthands.f90`. No test has 182 ranks.
