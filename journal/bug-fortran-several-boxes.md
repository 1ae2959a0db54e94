# Fortran judged a block of several boxes by its first

**Found by** a test of the clients.

**How it showed.** `coscatter_merge_into` and `out=` took a table of (n, k) and scrambled it, and could refuse the right one. In a grid of one axis, `mass(7)` from `coscatter_local` was cell 8.

**Cause.** The shapes were compared with a view, which has only the first box.

**Fix.** They are compared with (k, n). No bounds can name cells that have gaps between them, so in a grid of one axis `coscatter_local` refuses such a block. At first that was only documented, which left the wrong answer.

**Test.** `test_rows_that_do_not_fit_a_grids_axes_are_refused`. This case was not run apart without the fix.
