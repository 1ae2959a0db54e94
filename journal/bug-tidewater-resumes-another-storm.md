# Tidewater resumed a storm that had other steps

**Found by** a test of the manual's examples.

**How it showed.** A run of 40 steps went on from the checkpoint of one of 20, and ended well with a wrong digest.

**Cause.** The number of steps sets their length, and the checkpoint did not record it.

**Fix.** It is in the upper half of the checkpoint's tag. A checkpoint of 0.2.0 has none, and is still taken.

**Test.** `a_checkpoint_of_a_storm_with_other_steps_is_refused`. It fails without the fix.
