# One shortage of memory failed a pattern's complex rounds for good

**Found by** a test of the data path under a limit on address space.

**How it showed.** A sound pattern's first complex or located round failed as *out of memory*, and so did every retry once the limit was gone.

**Cause.** Such rounds use a hidden second pattern, which was kept even if there had been no memory to make it.

**Fix.** That one now serves only the round that it fails. Beside it, four copies reported a lack of memory as *bad input*: a pattern's single value, the values of its Fortran `begin`, a gather's output, and the inside of an array with ghosts. They give *out of memory*, and `merge_into_padded` gives *no memory*.

**Test.** `test_a_patterns_round_that_lacked_memory_commits_once_there_is_room`, whose two cases fail on release 0.2.0. The last three copies have no test of their own.
