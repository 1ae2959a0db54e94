# Ctrl-C at the end of `with halo.begin(...)` lost the round on that rank

**Found by** a tester of the clients.

**How it showed.** The round committed, but `resume` knew of none, and this rank's fields never got it.

**Cause.** Only an exception of the block's body left the round for `resume`. One from the wait at its end dropped it.

**Fix.** Any round that is still open when its block ends is left for `resume`.

**Cost.** None.

**Test.** `an_interruption_at_the_end_of_a_halos_block_leaves_its_round_to_resume` in `bindings/tests/programs/outcomes.py`, which fails without the fix.

## Nested blocks

The same tester saw that a doubt of an inner block's round is resumed before the older round of the outer block. Fields of one shape could so get each other's terms.
`resume` now prefers a round that was begun with the very items that it is given. At first it compared Python objects, and a tester showed that `u[0]` is a new one each time. `nested_blocks_that_a_doubt_has_ended_resume_into_their_own_fields` fails without that.
