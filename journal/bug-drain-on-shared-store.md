# A drain with absorbers on a shared store killed the job

**Found by** an outside test of spares and drains. Each absorbed rank met the lock of the process that it was to replace. Its launcher then ended its own healthy ranks.

**Cause.** The supervisor took any rank that ended for one that the job needs, even if it had never joined.

**Fix.** [A move names processes](moves.md), and a launcher gives back a share that cannot join. That revokes the whole move, and fails a drain with a message. A spare goes back to waiting.
On a shared store, the taker now [fences the old process](bug-batch-spare-shares-store.md), so the drain succeeds.

**Tests.** `test_a_drain_to_absorbers_succeeds_and_the_host_can_return`, and for a share that cannot join `test_a_drained_host_stays_whole_if_only_one_of_two_absorbers_can_start_its_share`.
