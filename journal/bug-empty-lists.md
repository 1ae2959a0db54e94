# Open: a rank that passes `[], []` fails a scatter that is not of float64

**Found by** a test of the Python interface.

**How it showed.** The round fails as a *mismatch* on all ranks.

**Cause.** A round's type is that of each rank's values, and NumPy makes an empty list float64.

**Fix.** None yet, and none was tried. A rank merges and owns values even if it gives none, so it would have to learn the type from the survey before its part of the round could start.

**Test.** `test_known_issue_a_rank_may_pass_empty_lists_to_a_scatter_of_integers`, which is expected to fail.
