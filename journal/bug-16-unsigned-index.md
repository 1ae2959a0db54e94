# Bug 16: `scatter_from` put an unsigned index of 2^63 or more in another cell than `scatter`

**Found by** the review that opened this round.

**How it showed.** On a periodic axis of 10 cells, 2^63 + 1 was cell 9 in a scatter, and cell 3 in a callback's chunk, in C and Python.

**Cause.** The bindings' chunks hold signed indices, and took the bits as they were.

**Fix.** A chunk takes such an index modulo its periodic axis. Python's `read` takes indices in their own type, and so does the new `coscatter_read_array`;
`coscatter_read` keeps its documented signed indices. If a first index and an index both have the top bit set, they now have the same sign also where the index wraps.

**Cost.** One more look at a callback's unsigned indices on a periodic grid; not measured.

**Tests.** `a_vast_unsigned_index_wraps_as_in_a_scatter` in `callbacks.c`, and the first two of `test_python_arguments.py`. All fail without the fix.
