# Absorbers never took a host with more ranks than their own

**Found by** an outside test of spares and drains. Three hosts of one rank lost one of four, and the job waited for ever.

**Cause.** An offer had room for `-n` ranks, and a launcher made a second only after its first grant.

**Fix.** The leader deals all of a host's ranks in one move, each to the absorber with the fewest.

**Test.** `test_absorbers_take_a_host_with_more_ranks_than_they_have_together` in `bindings/tests/test_moves.py`, which fails on 0.2.0.
