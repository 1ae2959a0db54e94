# Python: `out=` refused padded arrays and lists of boxes

**Found by** a test of the Python interface.

**How it showed.** `out=padded[1:-1, 1:-1]` was *bad input*, though the help says that it is laid out as for `merge_into`.

**Cause.** The two calls judged their arrays separately.

**Fix.** Both use `output::Block`. Such an `out` takes a dense copy of the block, which is made before the round.

**Test.** `test_out_takes_the_inside_of_a_padded_array` and `test_out_takes_a_list_with_an_array_for_each_box`, which fail on release 0.2.0.
