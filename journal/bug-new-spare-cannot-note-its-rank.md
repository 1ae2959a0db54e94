# A new spare could not note the ranks that it took

**Found by** an outside test of the batch script on node-local stores.

**How it showed.** Each first takeover warned "cannot note this machine's part". If the job was killed before the launcher heard of the join, it did not resume.

**Cause.** The note is written before the ranks start, and only they made the store's folder. The earlier test had an absorber, which has one.

**Fix.** The launcher makes the folder.

**Test.** `test_a_new_spare_notes_its_ranks_before_they_have_made_its_store`, which fails without the fix.

**Cost.** Only its user may enter that folder.
