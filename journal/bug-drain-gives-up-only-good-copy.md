# A drain gave up the only good copy of a block

**Found by** an outside test of spares and drains. One bit of a checkpoint's copy was flipped, and the owner's host was drained. `restore` then gave *lost*.

**Cause.** A holder vouched from a list in memory. The drain also reported success when the epoch began, before any block was fetched.

**Fix.** A holder whose copy may become the last reads its files back before it vouches, for any move. Damage is then repaired while the other holder still runs. The drain exits with 0 only once all ranks have caught up with no loss.

**Test.** `test_a_drain_has_a_damaged_copy_repaired_before_it_gives_up_the_good_one` and `test_a_drain_succeeds_only_once_its_host_can_be_switched_off` in `bindings/tests/test_moves_drains.py`. Both fail on 0.2.0, the first in three of four runs. The pass, on a busy machine, was not traced.

**Cost.** Every move waits for one local reading of those holders' stores.
