# Bug 09: Fortran dropped the writes of `cells(*)`, and an empty temporary failed every round

**Found by** the review that opened this round.

**How it showed.** A scatter of assumed-size arrays committed without the rank's writes. With n = 0, `cells(1:n) + 1` failed the round on all ranks.

**Cause.** gfortran 12 marks an assumed size by the upper bound -1. So `cells(0:*)` has the very descriptor of an empty temporary, and `cells(*)` that of `cells(1:-1)`. No test at run time can tell them apart.

**Fix.** The indices have an assumed shape, with a procedure for each rank, so the compiler refuses an assumed size. All other arrays must fit the indices or the block,
so one that looks empty is refused at run time unless none is needed. Nothing uses `select rank` any more.

| tried, with gfortran 12 | result |
|---|---|
| assumed rank | takes `cells(0:*)` for empty |
| assumed rank, `bind(C)` | marks an assumed size, but the compiler crashes on a vector subscript, and misplaces an `associate` name of a polymorphic array's component |
| assumed shape | refuses an assumed size, but loses the stride of a pointer to a component (bug 08) |
| assumed shape in the interface, assumed rank in the body | both right; chosen |

The last relies on gfortran passing both by one descriptor, so other compilers get the assumed shape in the body too. They are not tested.

**Cost.** A caller's own assumed-rank array can't be passed on as indices. Indices of a rank that was refused at run time are now refused by the compiler.

**Tests.** `test_the_compiler_refuses_what_no_call_could_judge` and the other test of `bindings/tests/test_fortran_arguments.py`, which gives each array of each of the nine procedures every kind of argument, for five cells, one and none. Both fail without the fix.
