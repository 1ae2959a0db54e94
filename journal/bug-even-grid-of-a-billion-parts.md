# Swapping the shape and the parts of a grid aborted the program

**Found by** a test of the C and Fortran interfaces.

**How it showed.** An allocation of 26 GB failed.

**Cause.** Only Python and the join had a limit on the number of ranks, and each its own.

**Fix.** `Layout::MAX_RANKS` serves all.

**Test.** `an_even_grid_whose_shape_and_parts_are_swapped_is_refused`. It fails without the fix.
