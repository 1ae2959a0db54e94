# Fortran: a checkpoint failed once a rank had no particles

**Found by** a test of the Fortran interface.

**How it showed.** An empty `particles%mass`, `pack(...)` or `[integer(int64) ::]` was *bad input* on all ranks.

**Cause.** gfortran gives an empty temporary the extent -1, which the checkpoint took for an assumed size.

**Fix.** [Assumed shapes](bug-fortran-assumed-rank.md) make the compiler refuse an assumed size, so a negative extent now means no items.

**Test.** `test_a_checkpoint_takes_no_items_no_rounds_and_a_scalar`, which fails on release 0.2.0.
