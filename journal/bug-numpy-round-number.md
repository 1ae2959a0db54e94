# Python: a checkpoint refused a NumPy integer as a round

**Found by** a test of the Python interface.

**How it showed.** `checkpoint(1, [np.int64(result.round)], ...)` was *bad input*.

**Cause.** The attribute `round` was tried first, and a NumPy integer has a method of that name.

**Fix.** The number is tried first.

**Test.** `test_a_checkpoint_takes_numpys_integers_as_rounds`, which fails on release 0.2.0.
