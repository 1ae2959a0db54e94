# Bug 61: ranks could differ in a grid's components, and a chunk took half cells

**Found by** a tester of the clients.

**How it showed.** The collective call gave ranks different layouts. With as many components as dimensions, two writes of one index each committed as one, in a third cell.

**Cause.** The bindings added the components after the gather. A chunk compared only the ratio of indices to values.

**Fix.** The components are part of what each rank claims. Each addition to a chunk must be whole cells.

**Cost.** A remainder for each addition to a chunk of a grid; not measured.

**Tests.** `ranks_that_differ_in_components_get_no_grid` and `a_chunk_takes_no_half_cells` in `callbacks.c`. Both fail without the fix.
