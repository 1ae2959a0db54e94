# A rank that was taken back ended its machine, or could not get its folder

**Found by** the recheck of moves on a shared store.

| how it showed | cause | fix |
|---|---|---|
| A late host got its ranks first, and the absorbers that were taking them back ended their own ranks. | Any failed rank without a lease counted as gone for good. | The launcher asks the job again who has the rank, up to three times. |
| A taker hung with a folder's lock, and the rank could not go back. | Only a lease let a start fence. | So does the job's word that it has given up the last process. |
| With locks for each machine, a return killed both processes. | A leased start fenced only if it saw a lock. | On a network file system it always fences before it reads. |

**Tests.** The last two in `bindings/tests/test_moves_shared_store.py`, and `a_start_with_a_lease_fences_a_live_holder_whose_lock_does_not_show`.
