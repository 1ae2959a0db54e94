# One unusable store left a communicator's other ranks waiting

**Found by** the check of how jobs start.

**How it showed.** One rank's join failed at once, and the others' only at the join's timeout.

**Cause.** The ranks shared their errors only before they opened their stores.

**Fix.** `World::join_by`, which the bindings use, makes a third allgather after that.

**Test.** `test_one_unusable_store_fails_a_communicators_join_on_all_ranks`.

**Cost.** One allgather of 512 bytes a rank in each join.
