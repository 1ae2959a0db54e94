# Ctrl-C at the end of `with halo.begin(...)` lost the round on that rank

**Found by** a tester of the clients.

**How it showed.** The round committed, but `resume` knew of none, and this rank's fields never got it.

**Cause.** Only an exception of the block's body left the round for `resume`. One from the wait at its end dropped it.

**Fix.** Any round that is still open when its block ends is left for `resume`.

**Cost.** None.

**Test.** `an_interruption_at_the_end_of_a_halos_block_leaves_its_round_to_resume` in `bindings/tests/programs/outcomes.py`, which fails without the fix.
