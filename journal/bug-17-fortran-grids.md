# Bug 17: Fortran took transposed cells in a chunk, and gave a line of boxes wrong bounds

**Found by** the review that opened this round. A tester of the clients found the other tables.

**How it showed.** `coscatter_chunk_add` read `cells(n, D)` as if it were `(D, n)`. On a grid of one dimension, `coscatter_local` had another rank's bounds.
Also, `values(3, 2)` for `cells(2, 3)` and a table of rank 3 with its components last committed, while some right tables were refused: empty ones, and chunks of certain lengths.

**Cause.** A chunk did not know its grid's dimensions. The bounds came from the library's own numbers of cells. The check of tables looked for one wrong shape.

**Fix.** A chunk has the dimensions, and the bounds come from the box. The check now asks for a shape that fits: values may join some axes of (k, cells), or split some, but not both.
A pattern remembers the shape of its indices for that. A square table still can't be told from its transpose.

**Cost.** A table whose axes lie across those of its indices is refused, even if the caller meant the order of its elements. Speed was not measured.

**Tests.** `values_must_lie_as_their_cells_do` in `contract.f90`, `a_line_has_the_bounds_of_its_box_in_any_order_of_the_ranks` in `grids.f90`, and `test_fortran_arguments.py`. All fail without the fix.
