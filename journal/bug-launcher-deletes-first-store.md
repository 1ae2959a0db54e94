# Open: a launcher deletes a store that the job then demands

**Found by** a test of [the fix](bug-two-halves-commit.md) that caused it.

**How it showed.** The first of two machines was ended before any commit, on a default store, and then stopped as *stores missing*.

**Cause.** By reading: the launcher keeps no store of a first epoch without commits, but a recovery needs its voters.

**Fix.** None was tried.

**Test.** In `bindings/tests/test_open_bugs.py`, and expected to fail.
