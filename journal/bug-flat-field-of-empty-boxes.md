# A halo refused a flat field on a rank whose boxes were all empty

**Found by** a test of the C library.

**How it showed.** The round failed with "it gave 1 arrays, but a field has 2".

**Cause.** Such a rank cannot tell whole fields from the arrays of its boxes by their lengths, and always took them for the latter.

**Fix.** They are whole fields if their number is no multiple of the boxes'. In Python they always are, unless they come in a list.

**Cost.** None.

**Tests.** `flat_fields_of_empty_boxes_count_as_whole_fields` in `bindings/tests/programs/outcomes.py`. Seen to fail without the fix.

**Still open.** In Rust, C and Fortran, n empty arrays for n empty boxes are the very same arguments for one field as for n. They count as one, so n flat fields are a *mismatch*. The rank needs the number to make the round's layout, and only another API could give it. `known_issue_as_many_flat_fields_as_empty_boxes_count_as_whole_fields` shows it.
