# Launchers with the same old `--replace=ID` summed two cases

**Found by** a test of the clients and launchers, in 3 of 3 runs. [An earlier fix](bug-stale-id-waives-comparisons.md) had left it.

**How it showed.** An earlier job's id had stayed in the script of three machines. One was a case ahead, in another folder and on another store. The sum was 102, for 3 and for 300.

**Cause.** Two launchers with the same id did not compare their sites, though neither had met that job.

**Fix.** That rule is gone. An id waives the site only towards a rank of that running job, or between two stores of that job.

**Cost.** Two replacements from different folders that meet each other before the job warn once that they wait.

**Tests.** `test_launchers_with_one_stale_id_still_compare_their_folders`, `a_resumed_replacement_takes_another_site_only_from_a_store_of_the_job_that_it_names`.
