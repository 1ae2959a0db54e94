# A strided section, a wait and `coscatter_touched` could write to a committed block

**Found by** a test of the Fortran interface; `coscatter_touched` by reading.

**How it showed.** After `coscatter_allreduce` of `mass(1, :)`, where `mass` came from `coscatter_local`, a cell that had committed as 2 read 4 on all ranks.

**Cause.** The guard saw only the address of the section's dense copy. `coscatter_wait` copied `out` in Fortran, past the guard, and `coscatter_touched` had none.

**Fix.** An output within such a block gets no copy, so the library sees it and refuses it. The other two go through the guard, which now looks at all of an array and not only its start.

**Test.** `test_no_call_writes_to_a_section_of_a_results_own_block` and `test_overlaps.py::test_c`. Both fail on release 0.2.0, at their first case.
