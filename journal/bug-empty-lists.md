# Open: a rank that passes `[], []` fails a scatter that is not of float64

**Found by** a test of the Python interface.

**How it showed.** The round fails as a *mismatch* on all ranks.

**Cause.** A round's type is that of each rank's values, and NumPy makes an empty list float64.

**Fix.** Only in part. An empty list takes the type of `out`, or int64 for a bitwise operation, and the *mismatch* now names the likely cause.
`an_empty_list_takes_the_type_that_its_call_shows_or_is_named_as_the_cause` in `bindings/tests/programs/outcomes.py` tests that.

A silent retry with the others' type was weighed. A rank that used `begin`, or another language, would not join in, and would fall out of step. A rank merges and owns values even if it gives none, so it would have to learn the type from the survey before its part of the round could start.

**Test.** `test_known_issue_a_rank_may_pass_empty_lists_to_a_scatter_of_integers`, which is expected to fail.
