# `read` panicked after a linear result was opened as a grid

**Found by** a test of the Python module.

**How it showed.** With several components, `read` panicked or called the round *expired*.

**Cause.** The stored layout lost its components when it was made a grid.

**Fix.** It keeps them.

**Cost.** None.

**Tests.** `a_linear_result_that_is_opened_as_a_grid_is_read_with_all_its_components` in `crates/coscatter/tests/end_to_end/resizes.rs`. It fails without the fix.
