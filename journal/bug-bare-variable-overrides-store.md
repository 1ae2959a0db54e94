# A leftover `COSCATTER_DURABILITY=bare` overrode `--store` and `--resize`

**Found by** the check of how jobs start.

**How it showed.** A job that was to resume began at step 0, saved nothing, and gave 27 for 32 with no message.

**Cause.** `bare` was accepted with any store.

**Fix.** As a variable it is refused together with a named store or a resize. A program may still ask for one bare world beside its stored ones.

**Test.** `a_variable_that_asks_for_a_bare_world_does_not_override_a_store_or_a_resize`.

**Cost.** Scripts that set both, as several of the tests did, must drop one.
