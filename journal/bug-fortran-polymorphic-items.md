# Fortran: a checkpoint of a polymorphic variable lost components

**Found by** a test of the clients.

**How it showed.** A `class(model)` that held a `tide` was saved with 16 of its 24 bytes, and `stat` 0. So was an array of one.

**Cause.** gfortran gives `type(*)` the size of the declared type. An array's span has the true one, but for one item it was taken for an unset span.

**Fix.** A scalar is `class(*)`, and is saved whole. A span counts if the allocation has room for a last item of that size, so such an array is refused, as longer ones were.

**Test.** `test_a_polymorphic_item_is_saved_whole_or_refused`, which fails on release 0.2.0.

## An array of `class(*)`

**Found by** a tester of that fix. An array of `real(4)` was saved and restored as items of 8 bytes, which overwrote the memory behind it.

**Cause.** gfortran gives such items the size of an address. Only a span that was larger than that was refused.

**Fix.** Such an array has a type code of its own, and is refused unless its span is that size too. The span cannot serve as the size: gfortran 12 gives a text that of one letter.

**Test.** `test_unlimited_polymorphic_items_keep_their_size_or_are_refused`, which fails without the fix.

## Open: a whole array within `type is`

The same tester found that this is refused, where release 0.2.0 saved it. It is the price of [assumed shapes](bug-fortran-assumed-rank.md), which get the array's own descriptor.
In gfortran 12 and 15 that has the size of the declared type and the span of the true one, just as a pointer to the parent component has. To take the span would overwrite the other components of such a pointer.
A section, as in `state(:)`, gets a new descriptor and is saved rightly. The refusal now says so. `test_known_issue_a_whole_array_is_saved_within_type_is` is expected to fail.

Tried since, with gfortran 12: a `class(*)` dummy does get the true size within `type is`. But for `particles%mass` it gets the address of the structure and a step of one item, with nothing to show that. So that commoner call would save wrong numbers, and one generic name cannot have both dummies.
