# Fortran: a checkpoint of a polymorphic variable lost components

**Found by** a test of the clients.

**How it showed.** A `class(model)` that held a `tide` was saved with 16 of its 24 bytes, and `stat` 0. So was an array of one.

**Cause.** gfortran gives `type(*)` the size of the declared type. An array's span has the true one, but for one item it was taken for an unset span.

**Fix.** A scalar is `class(*)`, and is saved whole. A span counts if the allocation has room for a last item of that size, so such an array is refused, as longer ones were.

**Test.** `test_a_polymorphic_item_is_saved_whole_or_refused`, which fails on release 0.2.0.
