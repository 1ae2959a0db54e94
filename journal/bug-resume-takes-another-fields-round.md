# Python's `halo.resume(v)` merged the round of `u` into `v`

**Found by** a test of the clients.

**How it showed.** Ctrl-C came between the ends of two nested blocks. The program resumed both fields, and got 1 and 201 for 2 and 200.

**Cause.** With no round of these arrays, `resume` took any whose block an exception had ended.

**Fix.** Such a round is resumed only with its own arrays, or equal views.

**Cost.** To resume it into a copy is now a usage error.

**Test.** `a_round_whose_block_was_left_is_not_resumed_into_another_field` in `bindings/tests/programs/outcomes.py`, which fails without the fix.

## The fix refused empty lists

**Found by** a test of that fix. On a rank without boxes, `halo.resume([])` gave a usage error, even with the list that the round began with. By reading, so did a field that `begin` had refused.

**Cause.** Fields were compared by address, and each empty list becomes a new array. A refused field has no address. The fallback that the fix removed had hidden both.

**Fix.** A round that began with the very same objects goes first, and the address of an empty array does not count.

**Tests.** `a_round_whose_block_was_left_is_resumed_on_a_rank_without_boxes` and `a_refused_round_whose_block_was_left_gives_its_failure_when_it_is_resumed`. Both fail without it.
