# Bug 18: Python merged into a temporary, and `located` dropped a mask

**Found by** the review that opened this round.

**How it showed.** With a grid, `merge_into` of a list left it unchanged, with no error. Masked values won a minloc.

**Cause.** `numpy.transpose` converted the block before its type was checked, and `broadcast_arrays` strips masks.

**Fix.** Only an array is transposed, so anything else reaches the check. `located` gives a masked array for a masked argument, which fails the round on all ranks.

**Cost.** Not measured.

**Tests.** `test_nothing_is_merged_into_a_copy` and `test_no_call_drops_a_mask` in `test_python_arguments.py`. Both fail without the fix.
