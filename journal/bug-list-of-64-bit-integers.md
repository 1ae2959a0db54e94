# Python: a list of 64-bit integers became floats

**Found by** a test of the Python interface.

**How it showed.** The maximum of `[0x9E3779B97F4A7C15, 0x1234567890ABCDEF]` was rounded, and `shared` refused those ids.

**Cause.** NumPy's common type of uint64 and a signed integer is float64.

**Fix.** A list of nothing but integers becomes uint64 or int64, and is refused if neither holds it.

**Test.** `test_a_list_of_integers_on_both_sides_of_2_to_the_63_stays_exact`, which fails on release 0.2.0.

## Other sequences

A tester of that fix got floats from a `deque`. The fix looked only into lists, tuples, ranges and arrays, and knew no NumPy boolean.
It now goes through whatever NumPy goes through, by the rule that finds masks, and asks NumPy for the dtype of anything else.
`test_any_sequence_of_integers_stays_exact` fails without that.
