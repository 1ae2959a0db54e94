# Python's `halo.resume(v)` merged the round of `u` into `v`

**Found by** a test of the clients.

**How it showed.** Ctrl-C came between the ends of two nested blocks. The program resumed both fields, and got 1 and 201 for 2 and 200.

**Cause.** With no round of these arrays, `resume` took any whose block an exception had ended.

**Fix.** Such a round is resumed only with its own arrays, or equal views.

**Cost.** To resume it into a copy is now a usage error.

**Test.** `a_round_whose_block_was_left_is_not_resumed_into_another_field` in `bindings/tests/programs/outcomes.py`, which fails without the fix.
