# A halo dropped what the ghosts of an empty box held

**Found by** a test of the Python module.

**How it showed.** With more ranks than rows, `combine` kept 36 of a mass of 48, and `fill` left one rank's ghosts as they were.

**Cause.** An empty box has no overlaps, but its array was still given ghosts.

**Fix.** An empty box has no ghosts, and an array with items for it is bad input. `merge_into` and a gather take a flat array with or without those ghosts.

**Cost.** A program that pads empty boxes must stop doing so, even if it never used those items. The tests in `halos.py` and `boxes.py`, the simulator and the chaos test all did, and expected them to be ignored.

**Tests.** `an_empty_box_has_no_ghosts_and_a_flat_field_of_such_boxes_no_items` in `crates/coscatter/tests/end_to_end/halos.rs`. It was not run without the fix, but the program that first showed the bug was.

Serving those ghosts was weighed and not tried. Equal layouts may put an empty box in different places, and items that were ignored would have entered results in silence.

## The refusal was too wide

A program that pads every box alike, and deposits nothing on a rank without cells, was right under release 0.2.0. So padding is taken again, and the cost above is gone for it.
A `combine` reads those ghosts, and is bad input only if one holds a term, which is anything but the operation's identity. A `fill` leaves them, as it does a ghost in a gap.
`an_empty_box_may_be_padded_while_its_ghosts_hold_no_term` tests that. It was not run against the wider refusal.
