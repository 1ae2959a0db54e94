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

## A transposed component

**Found by** a tester of this fix.

**How it showed.** `transpose(t%flux)` as values, indices or a block used the structures' first component, with `stat` 0. So did `transpose(z%im)`.
`coscatter_chunk_add` and `coscatter_pattern_new` had been right until the fix of [bug 58](bug-58-fortran-associate-names.md).

**Cause.** gfortran passes a transpose without a copy, by swapping the strides, and describes the structures instead of the component. The component's offset is in no argument.

**Fix.** Every call refuses it, and `(transpose(t%flux))` is right. The caller's descriptor has the size of a structure as that of an item, which a pointer to a component has not.
`describe` now takes the items without a type, so that this size reaches C. Such a pattern is made, and fails each of its rounds on all ranks.
`coscatter_layout_boxes`, which misread such a table too, now takes its tables in the same way. `reshape`, `real`, a sign and a vector subscript make a copy, and were right.

| tried, with gfortran 12 | `transpose(t%flux)` | a function that returns a pointer to a component |
|---|---|---|
| `contiguous` in the interfaces | right | wrong, in a copy that looks like any other |
| the size of an item in the descriptor; chosen | refused | right |

**Still open.** An `associate` name of `transpose(t%flux)` is wrong in the caller's own code, and as values it comes with the descriptor of a plain transpose.
So is a caller's own assumed-shape dummy for it, and an expression such as `transpose(f())`, where `f` returns a pointer to a component.
`test_known_issue_an_associate_name_of_a_transposed_component_is_read_rightly_or_refused` is expected to fail.

**Cost.** Two calls refuse what they once read rightly. Only the rounds' messages name the cause: `coscatter_chunk_add` and `coscatter_read` speak of a null array.
`coscatter_layout_boxes` refuses a table of another rank when it runs, and no longer when it is compiled. Time was not measured.

**Tests.** Six more kinds of argument in `test_fortran_arguments.py`, which fails without the fix, and `test_the_boxes_of_a_layout_are_read_rightly_or_refused`, whose first call gives wrong boxes without it.
