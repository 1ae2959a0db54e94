# Nobody started the rank of an absorber that had rebooted

**Found by** an outside test of spares and drains. The rebooted launcher started only its own ranks, and no round committed again.

**Cause.** A host was missed only if none of its ranks answered. The restarted ones did, and the third was left to a launcher that no longer existed.

**Fix.** A host is missed when all its old processes are. Its ranks that have no successor after a timeout are given away. A launcher that still has its store [starts them itself](bug-spare-prints-useless-resume.md).

**Test.** `test_a_rank_whose_absorber_has_been_replaced_is_absorbed_again` in `bindings/tests/test_moves_returns.py`, which fails on 0.2.0.
