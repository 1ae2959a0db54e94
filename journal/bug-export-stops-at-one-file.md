# One unreadable block stopped every export

**Found by** a test of the operator's tools.

**How it showed.** With `EIO` on one file, no round could be exported, though its copy was intact.

**Cause.** The export used the check of a rank that is going to write, which gives up no file.

**Fix.** Only a state must be readable, since it may alone know of the last commit.

**Test.** `test_a_block_that_cannot_be_read_comes_from_its_copy`, which fails on release 0.2.0.
