# A job that had once been restored did not resize without one rank's state

**Found by** a script that restores a job, deletes or zeroes one `state`, and then resizes it or swaps two machines. Release 0.2 resumes.

**How it showed.** The resize stopped as *mixed*, and the swap was refused. Restoring again did not help, since a store without a state is left as it is.

**Cause.** Only a state names a store's timeline. For an annexed store without one, the default stood in, which is the timeline of a job that was never restored.
The labels of its blocks gave it an epoch, so it was held to that.

**Fix.** Such a store has no timeline, as was already so for a rank's own. Its labels still show which commits it has, so one of the original job stops as *forked*.

**Tests.** `a_job_that_was_once_restored_changes_its_places_without_one_ranks_state` and `a_stateless_store_of_the_original_job_does_not_pass_for_the_restored_jobs`.

**Cost.** None.
