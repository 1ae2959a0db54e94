# A wait wrote `out` while another open round was reading that array

**Found by** a test of the Python interface.

**How it showed.** After `begin(..., out=field)` and `begin(..., values=field)`, the second round committed a mixture of old and new values.

**Cause.** `out` was checked at its own `begin`, and written at the wait.

**Fix.** The memory of every open `out` is on record (`api/guarded.rs`), and a `begin` whose input overlaps it is *bad input*, in C and Python. A blocking call may still read it. The other order is safe, since rounds are decided in order.

**Not chosen.** The wait could wait for the later round to be read. That needs the other ranks' calls, so it would hang a program that talks to them in between. Refusing at the wait would leave a committed round unapplied on one rank.

**Test.** `test_overlaps.py`, all of whose cases fail on release 0.2.0.
