# The only spare took one of two small hosts, and the job stalled

**Found by** an outside test of spares and drains. It was seen once, when a host died with one of its two ranks returned.

**Cause.** By reading: the two ranks were on hosts of different names, and a spare took only one name, once. No epoch can begin without all ranks.

**Fix.** A spare with room takes further hosts until its ranks have joined, if no other spare could.

**Test.** `test_the_only_spare_takes_two_small_hosts` in `bindings/tests/test_moves.py`, which fails on 0.2.0. The first sighting was not repeated.
