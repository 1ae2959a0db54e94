# Bug 08: Fortran read `particles%mass` as contiguous, and a gather overwrote the other components

**Found by** the review that opened this round.

**How it showed.** `coscatter_begin` of a component, or any call with a pointer to one, committed the neighbouring components' bytes.

**Cause.** gfortran's `is_contiguous` looks at strides in items, and not at the distance between two items.

**Fix.** Every array goes to one routine, `bindings/fortran/descriptors.c`, which reads its strides in bytes from the standard's C descriptor.
The calls are written once for all types (`coscatter_calls.f90`), and copy what is not dense. `coscatter_begin` refuses it, even for one item,
since gfortran gives it the address of the whole structure. Its arrays are now `asynchronous`, because the new test found that a vector subscript
compiled, and so lent the round a temporary.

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

**Cost.** Two calls refuse what they once read rightly. Only the rounds' messages name the cause: `coscatter_chunk_add` and `coscatter_read` speak of a null array.
Time was not measured.

**Tests.** Six more kinds of argument in `test_fortran_arguments.py`, which fails without the fix, and `test_the_boxes_of_a_layout_are_read_rightly_or_refused`, whose first call gives wrong boxes without it.

## Names for a component, and sections of a pointer to one

**Found by** testers of the fixes above; the sections and the layouts' rows by compiling 30 kinds of argument against 35 declarations.

**How it showed.** An `associate` name of a pointer dummy to a component, or of `transpose(t%flux)`, gave other numbers with `stat` 0.
So did `mass(first:last)`, where `mass` points to a component and is a dummy, a module's or in a structure.

**Cause.** For a dummy of assumed rank, gfortran makes a new descriptor of such a name, and forgets the distance between its items (the *span*).
For a section of such a pointer it keeps the span, but finds the first item as if the array were dense.

**Fix.** Every array has an assumed shape in the interfaces, which gets the name's own descriptor. `describe` reads the span from that, and refuses one that is larger than an item:
a whole pointer looks just like a misplaced section. `particles%mass` itself, and its `associate` name, are still read rightly. The rows of the layouts' calls go the same way.

| declaration, with gfortran 12 | why not |
|---|---|
| assumed rank | loses the span of a name |
| `bind(C)` | has the strides but not the span, takes `transpose(t%flux)` for a valid array, and crashes the compiler on a vector subscript |
| `class(*)` | can't find `particles%mass`, the commonest case, and checks no type |
| `pointer` | takes only targets, and no expression |
| `contiguous` | copies a section of a pointer rightly, but a function's pointer wrongly, and that can't be refused |

**Cost.** A pointer to a component is refused, though a whole one was read rightly; so is a transpose of its name. In the layouts' calls the message is that of an empty row or a null handle.
There are 2,441 procedures, and gfortran compares them in pairs at each `use`: 1.2 s, where a module of the old size took 0.02. The module takes 40 s to build.
To keep that down, a gather's block has rank 1 to 4, and values only the ranks that go with their indices. An assumed size or rank does not compile.

**Tests.** In `test_fortran_arguments.py`: four more kinds of argument, `test_the_rows_of_a_layout_are_read_rightly_or_refused`, and
`test_an_associate_name_of_a_pointer_dummy_or_a_transposed_component_is_read_rightly_or_refused`, whose two cases were expected to fail before. Both fail without the fix.

## An allocatable that `pack` had made was refused

**Found by** a tester of that fix.

**Cause.** After `a = pack(...)`, `reshape` and the like, gfortran never sets the span, so it holds what the stack did. A large one was refused. A small one gave wrong strides, and for indices had done so since they have an assumed shape.

**Fix.** Strides come from gfortran's own descriptor, in items. A span that no structure could have is ignored. So is any other, if the items are dense and glibc's header before them shows a block of just their size.

**Cost.** Under another `malloc`, such an array is still refused if the stack held a likely span; allocate it first. A pointer with an initial target may be refused too.
A pointer to a component would be misread if it were aligned to 16 bytes, and the 8 bytes before it imitated that header. Nothing else tells the two apart.

**A tester of this fix got wrong answers** with the real header: a block is rounded up, so that of two to seven structures passed for one of as many items. A span now counts whenever the block has room for it.
So an array of a few items from `pack` is refused if its unset span happens to be a small structure's size. `test_an_allocatable_whose_span_was_never_set_is_read_rightly` allows a refusal in just those cases, since they
are the bytes of a pointer that needs another answer. Test: `test_a_pointer_to_a_component_of_a_few_structures_is_not_taken_for_an_allocation_of_its_own`, seen to fail without this.

**Tests.** `test_an_allocatable_whose_span_was_never_set_is_read_rightly`, which fails without the fix.

A tester showed that plain use meets that refusal, with two or three integers after a scatter of reals, and that any size does under another malloc. The test's strict form is expected to fail.
No fix can lift that: in `test_a_few_packed_items_have_every_byte_of_a_pointer_that_means_others`, the packed items and a pointer to a component agree in all 64 bytes of the descriptor, in malloc's header and in the whole block.
Nor does a flag help: with `-ftrivial-auto-var-init=zero`, gfortran 12 clears no variable.

## Names for an array that `pack` has made

**Found by** testers of the fix above. gfortran derives two kinds of name from the span that it has not set, and the program's own code then misreads them:
`test_a_program_without_the_library_misreads_a_name_for_a_packed_array`, in `test_fortran_spans.py`.

| the name | what a call gets | |
|---|---|---|
| the dummy of the program's own `bind(C)` procedure | Strides times that span. | Refused if they are 0, as for a module's variable, or over a terabyte, as for an address on the stack. `test_a_packed_array_that_comes_through_a_bind_c_dummy_with_impossible_strides_is_refused` fails without that. With a span of 16 it is described as the section `a(::2)` is. |
| `associate (q => s%mass)` | A dense temporary, which gfortran has filled with the wrong numbers. | Nothing tells it from an expression. Refusing every unset span that is no allocation of its own was tried, and changed nothing. |

`test_known_issue_a_name_for_a_packed_array_is_read_rightly_or_refused` is expected to fail for both. Among 226 kinds of argument, with the stack filled with 0 and with 0x55, the refusal changed no other verdict.

## A part of one column was refused

**Found by** a tester of the clients. `coscatter_begin` took `table(2:3, 2:2)` for a strided array, by the stride of its last axis. That of a later axis of one item no longer counts.
`test_a_part_of_one_column_is_dense_enough_for_a_begin` fails without this.

## What no library can mend

In these cases the caller's own code has lost the span before the call. Let `p` point to the middle component of structures of three numbers, in memory that holds 0, 1, 2 and so on.
So `p` means 1, 4, 7, 10, 13, 16. `test_fortran_descriptors.py` makes each call with `p`, and then with a valid pointer to the plain numbers 1 to 6. A callee in C prints the descriptor and the items.

| the call | what a dummy `real(8), target :: x(:, :)` gets, from both |
|---|---|
| the program's own assumed-shape dummy for `p`, or for a function that returns it | `8 bytes, span 8, at byte 8, 2 by 3, strides 8 and 16: 1 2 3 4 5 6` |
| `its(:, 1:3)`, where `its => p` | the same |
| `its + 0`, and `f(p) + 0` | `8 bytes, span 8, a temporary, 2 by 3, strides 8 and 16: 1 2 3 4 5 6` |
| `transpose(f(p))` | `8 bytes, span 8, at byte 8, 3 by 2, strides 16 and 8: 1 3 5 2 4 6` |
| `its(1:3, :)`, where `its => transpose(structures%item)`; its twin is a plain transpose | `8 bytes, span 8, at byte 0, 3 by 2, strides 16 and 8: 0 2 4 1 3 5` |

The two are alike in every field, address and item for each declaration that compiles, 43 on average: `real(8)`, `type(*)` or `class(*)`; of assumed rank, shape or size; plain, `target`, `contiguous`,
`pointer` or `asynchronous`; with `bind(C)` and without. So a procedure that is right for the valid call is wrong for the other, and one that refuses it refuses plain arrays.
One spelling differs: `bind(C)` and `class(*)` would see the span of `its(:, :)`, with no bounds at all. The table above says why they are not used.

`test_known_issue_a_section_of_an_associate_name_of_a_pointer_to_a_component_is_read_rightly_or_refused` is expected to fail.

### Without the library, and with other versions

`bindings/tests/programs/misread.F90` gives each form to a procedure of its own. `test_fortran_misreadings.py` runs it with gfortran 12; the others were run once.

| form | 12.2 | 13.4 | 14.4 | 15.3 |
|---|---|---|---|---|
| each of the seven calls in the table above | wrong | wrong | wrong | wrong |
| a `bind(C)` dummy for an array that `pack` has made | wrong | wrong | wrong | wrong |
| an `associate` name for a component of such an array | wrong | right | right | right |
| `names(2:3)` of a `character(:)` array | wrong | wrong | wrong | wrong, unless it is `save` |

For the last, a callee gets the address of `names(1:2)`, in a descriptor that is alike in every field. With 12 and 13, a local array can also get an address that crashes the callee.
Only a checkpoint takes texts. To refuse this, it would have to refuse every array of texts, those of a fixed length too.
`test_known_issue_a_section_of_texts_of_deferred_length_is_saved_rightly_or_refused` is expected to fail.

## A copy that is freed under an open round

**Found by** a tester of the clients.

**How it showed.** A procedure of the program's has `real(8), target :: masses(:)`, calls `coscatter_begin`, and returns. If it was given `particles%mass`, the round committed whatever was allocated next, or its rank crashed.

**Cause.** gfortran passes that procedure a dense copy and frees it at the return, though the standard says that pointers to it stay valid.
`coscatter_begin` gets a dense array on the heap, as from any allocatable, so it can't refuse that.

**Fix.** `checked_input.rs`. An input that fits its round's part of a 64th of the budget, 1.3 MiB by default, is copied at the `begin`. A larger one gets a CRC-64 there.
The engine reads it as it does writes on demand, in chunks that `process_vm_readv` copies, and a reading whose chunks have another CRC, or are no longer mapped, fails the round as *bad input*.
Where a sandbox forbids that system call, the chunks are plain copies: an unmapped input then crashes its rank, and still commits nothing. Gathers and all other calls block, so their copies outlive them.

| option | |
|---|---|
| Copy every input | Breaks the memory bound for every large valid call. |
| Return only once the input has been read | That can take the other ranks' calls, so `begin` would block, and a program that talks to them before its wait would hang. |
| `pointer` and `asynchronous` dummies | They are that already. The procedure's own dummy is a valid target. |
| Compare the checksum at the wait | The next step may have put the same numbers at the same address, and unmapped memory crashes. |
| **Copy small inputs, and check what is read of large ones** | Built. |

**Still open:** a large round is refused, where the standard gives it a sum. Its numbers are gone at the return, so only the first two options could give that.
`test_known_issue_a_large_round_that_a_helper_begins_with_a_component_gives_its_sum` is expected to fail.

**Cost.** With two bare ranks on a very busy machine, the best of nine rounds, in two runs: one of 1e5 writes took 7.2 to 7.3 ms, from 5.5 to 5.7; of 5e6, 110 to 124, from 82 to 85; of 3e7, 1,030, from 730 to 830.
The `begin` itself took 0.6 to 0.9, 3 and 15 to 18 ms of that, where it took under 0.05. One of 1,000 writes was no slower. Other calls and other languages are as before.

**Tests.** `bindings/tests/test_fortran_begin.py`. Its first two tests fail without the fix.
