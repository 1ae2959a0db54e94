# Ranks moved onto a host that had just been drained

**Found by** an outside test of spares and drains. The drain had exited with 0, but the host's old processes had not yet made their next call.

**Cause.** An absorber named its machine by a rank, which had moved.

**Fix.** It names a process, which must be on the roster. A host that waits for its own drain takes no share of another.

**Test.** `test_a_drained_host_absorbs_nothing_while_its_old_processes_linger` in `bindings/tests/test_moves_drains.py`, which fails on 0.2.0.
