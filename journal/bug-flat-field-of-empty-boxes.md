# A halo refused a flat field on a rank whose boxes were all empty

**Found by** a test of the C library.

**How it showed.** The round failed with "it gave 1 arrays, but a field has 2".

**Cause.** Such a rank cannot tell whole fields from the arrays of its boxes by their lengths, and always took them for the latter.

**Fix.** A rank whose arrays have no items [takes the number and the type of the fields from the others](bug-empty-lists.md).

A first fix guessed: whole fields if their number was no multiple of the boxes', or if Python had them outside a list. But n empty arrays for n empty boxes are the very same arguments for one field as for n. That guess now counts only if no rank has an item.

**Cost.** Such a rank begins its round up to two trips along the tree later. Not measured.

**Tests.** `as_many_flat_fields_as_empty_boxes_count_as_whole_fields`, which was an expected failure, and `a_rank_without_items_takes_the_number_and_type_of_the_fields_from_the_others_but_no_more`.

## Other misreadings of a call's arrays

**Found by** a tester of the clients, and by reading.

Python's `combine("sum", flat, [a, b])` was refused, since all fields were split or none. And the padded array of an empty box was taken for a second field if it was as long as the other box's.

**Fix.** Python says of each array which it is. Elsewhere, arrays that fit both readings are refused, with the two ways out.

**Tests.** `a_halo_takes_a_flat_field_beside_one_with_an_array_for_each_box` in `bindings/tests/programs/outcomes.py`, which fails without the fix, and `a_padded_empty_box_that_could_be_a_second_field_is_refused`, which was not run without it.
