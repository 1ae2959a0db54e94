# Fortran: a checkpoint saved the wrong bytes, and `out=` wrote over other components

**Found by** a test of the Fortran interface.

**How it showed.** With `associate (mass => masses)`, where `masses` points to `particles%mass`, a checkpoint of 10 20 30 40 committed 10 100 2 20. `coscatter_restore` and `out=` wrote densely, with `stat` 0.

**Cause.** Those dummies had an assumed rank, for which gfortran makes a new descriptor without the span: the mistake of [bug 08](bug-08-fortran-components.md), in newer arguments.

**Fix.** No interface has an assumed rank any more, but for the pointers of `coscatter_begin`. `out` has rank 1 to 4, items 0 to 8, and rounds 0 or 1, so the name is refused as it is elsewhere. A scalar of `type(*)` comes without its size, so scalar items are `class(*)`. gfortran 12 gives one byte as the size of any text of that class, which therefore takes a `select type`.

**Cost.** `coscatter_scatter` has four times the procedures, which gfortran compares in pairs. `gfortran -fsyntax-only` of a program with only `use coscatter` took 3.7 s of processor time, from 0.85, in one run each on a busy machine.

**Test.** `test_a_name_for_a_pointer_to_a_component_is_saved_and_written_rightly_or_refused`, which fails on release 0.2.0. The case of an assumed size in `checkpoints.f90` became `test_the_compiler_refuses_a_checkpoint_of_an_assumed_size`.
