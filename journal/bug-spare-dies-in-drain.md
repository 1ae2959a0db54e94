# A spare that died in a drain left a rank with no launcher

**Found by** an outside test of spares and drains. One of the spare's ranks had superseded its predecessor. The host's other rank still answered, so no spare came.

**Cause.** As [for a host that dies in a drain](bug-host-lost-during-drain.md).

**Fix.** The same: the old launcher takes the rank back.

**Test.** `test_a_drained_host_takes_back_a_rank_whose_spare_has_died_before_it_joined` in `bindings/tests/test_moves_drains.py`, which fails on 0.2.0.

**Not chosen.** Keeping the dead ranks of a lapsed lease vacant helps only if there is another spare.
