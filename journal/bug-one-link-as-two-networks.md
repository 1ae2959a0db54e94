# A communicator was refused on one link with IPv4 and IPv6

**Found by** a check of [the fix](bug-communicator-guesses-its-network.md) that caused it.

**How it showed.** With Open MPI over TCP and 3 + 1 ranks, the join asked for `COSCATTER_INTERFACE`. With 2 + 2 it did not.

**Cause.** Only rank 0 watched its connections, and its partners in the allgather can all be on its own machine.

**Fix.** All ranks of that machine watch, and report in one more allgather.

**Test.** `test_a_rank_0_that_only_talks_to_its_own_machine_follows_the_connections_of_that`.
