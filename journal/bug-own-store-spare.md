# A spare on its own old store held up the next takeover

**Found by** an outside test of spares and drains. The next takeover took the timeout and 5 s, with a false word of a missing holder.

**Cause.** A vacancy was filled only by other stores, so its lease stayed, and leased ranks are no holders.

**Fix.** [A move names processes](moves.md).

**Test.** `test_a_spare_on_its_own_old_store_is_a_holder_for_the_next_takeover` in `bindings/tests/test_moves.py`, which fails on 0.2.0.
