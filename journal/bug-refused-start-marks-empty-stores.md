# A refused start left empty stores on the wrong timeline

**Found by** the check of recorded histories.

**How it showed.** A restored job was started on the wrong machines, and refused. The next start, with one of those empty machines in place of a lost one, stopped as *mixed*.

**Cause.** The first start found no history, and ordered a promise on the default timeline before another rank refused it. That timeline was then held against a store that had no epoch.

**Fix.** Such a start now stops before any promise. And a store is held to its timeline only once it has an epoch, which covers any start that ends between its promise and its epoch.

**Test.** `a_store_that_has_only_promised_for_another_start_can_join_a_restored_job`.
