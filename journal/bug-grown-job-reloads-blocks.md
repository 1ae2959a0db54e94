# Open: a job that has grown loads a whole block for each small read

**Found by** a test of [the fix](bug-grown-job-memory.md) that caused it.

**How it showed.** After growing from 3 to 4 ranks, reading one cell of two old rounds in turn took 30 to 43 ms each, and 0.12 ms in 0.2.0.

**Cause.** All blocks of a smaller job share one place in memory.

**Fix.** None was tried. As many could stay in memory as the bound has room for.

**Test.** In `bindings/tests/test_open_bugs.py`, and expected to fail.
