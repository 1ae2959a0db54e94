# Python: an accumulation wrapped a single value in silence, and copied it for every write

**Found by** a test of the Python interface.

**How it showed.** `add([0], np.int64(3_000_000_000))` gave a maximum of -1294967296 in 32 bits. `add(cells, 1.0)` with 100 million cells took 760 MiB.

**Cause.** The value was spread by `numpy.copyto`, which casts, into an array as long as the cells.

**Fix.** It is narrowed once, by the rule for a fill: it may round, but neither wrap nor become infinite. The chunk then repeats it, about 4,096 values at a time.

**Test.** `test_a_single_value_that_the_rounds_type_cannot_hold_is_bad_input` and `test_a_single_value_is_not_copied_for_every_write`, which fail on release 0.2.0.
