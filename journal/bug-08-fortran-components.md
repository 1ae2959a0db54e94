# Bug 08: Fortran read `particles%mass` as contiguous, and a gather overwrote the other components

**Found by** the review that opened this round.

**How it showed.** `coscatter_begin` of a component, or any call with a pointer to one, committed the neighbouring components' bytes.

**Cause.** gfortran's `is_contiguous` looks at strides in items, and not at the distance between two items.

**Fix.** Every array goes to one routine, `bindings/fortran/descriptors.c`, which reads its strides in bytes from the standard's C descriptor.
The calls are written once for all types (`coscatter_calls.f90`), and copy what is not dense. `coscatter_begin` refuses it, even for one item,
since gfortran gives it the address of the whole structure. Its arrays are now `asynchronous`, because the new test found that a vector subscript
compiled, and so lent the round a temporary.

**Still open.** With gfortran 12, an `associate` name or an assumed-shape dummy that stands for a *pointer dummy* to a component has
lost that distance in the caller's own code: `print *, name` is wrong too. A `bind(C)` interface would still see the name's stride, but
misreads others ([bug 09](bug-09-fortran-assumed-size.md)). `test_known_issue_an_associate_name_of_a_pointer_dummy_to_a_component_is_read_rightly` is expected to fail.
The few numbers that make a layout are passed as to any Fortran procedure.

**Cost.** The module takes about 10 s longer to build, and needs the compiler's C header. The time of a call was not measured.

**Tests.** `bindings/tests/test_fortran_arguments.py`, which gives each array of each of the nine procedures every kind of argument, for five cells, one and none. It fails without the fix.
