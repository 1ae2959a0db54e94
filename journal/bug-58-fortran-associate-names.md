# Bug 58: Fortran took an `associate` name of a section as contiguous

**Found by** a tester of the clients.

**How it showed.** `coscatter_merge_into`, `coscatter_read`, `coscatter_pattern_new` and `coscatter_chunk_add` used other cells, with `stat` 0.

**Cause.** They declared a dummy `contiguous`, and gfortran makes no copy for such a name, nor for one from `select rank`.

**Fix.** That of [bug 08](bug-08-fortran-components.md): no dummy is `contiguous`, and the descriptor decides.

**Cost.** As there.

**Tests.** `bindings/tests/test_fortran_arguments.py`, which gives each array of each of the nine procedures every kind of argument, for five cells, one and none. It fails without the fix.

**Later.** A tester of this fix found that, without `contiguous`, `coscatter_chunk_add` and `coscatter_pattern_new` misread `transpose(t%flux)`.
It is now refused: see [bug 08](bug-08-fortran-components.md#a-transposed-component).
