# `--max-absence` missed a cut-off host, and ended a rank that waited for nobody

**Found by** an outside test of the launcher. A cut-off machine with no voter or seed ran for ever. And rank 0 was killed while it wrote its output, after the others had exited without a close.

**Cause.** The clock started when a voter or a seed said that a rank was away, and only then.

**Fix.** A launcher also asks one of its own ranks. The clock starts when a rank misses another *and* has a call open, or has had one fail for that reason. Silence does not count, since a program may have left its world.

**Tests.** `bindings/tests/test_moves_absence.py`.

**Cost.** With the option, each launcher makes one more local connection, up to four times a second.
