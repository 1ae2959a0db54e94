# Bug 32: without root, many ranks on a host called each other unreachable

**Found by** the review that opened this round.

**How it showed.** 200 ranks of an ordinary user under `ulimit -n 300` failed rounds with no fault. Root's did not.

**Cause.** All processes of an ordinary user together may have only `ulimit -n` descriptors in flight. Each link within a host passes three.
Beyond the limit the whole dial was thrown away and repeated, a million times in one run.

**Fix.** On `ETOOMANYREFS` both ends keep the connection, and the rank tries again after 20 ms, once for all its handshakes. While welcomes wait, it accepts no
more local connections, which bounds the descriptors that they hold. A handshake that has waited 10 s ends with a warning to raise `ulimit -n`.
Capping the dials instead, as a trial did, also slows jobs that are nowhere near the limit.

Some fault tests now run their ranks as an ordinary user (`tests/end_to_end/ordinary_users.rs`).

**Cost.** None unless the limit is reached; then links are made in steps of 20 ms. Not measured.

**Tests.** `a_link_waits_while_an_ordinary_user_has_too_many_descriptors_in_flight` in `net/tests/confined.rs`. It failed without the fix.
