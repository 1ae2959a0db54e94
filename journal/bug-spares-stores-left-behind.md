# After takeovers, the next batch job started from step 0

**Found by** an outside test of the operator's tools, on a real Slurm. Our own fix had caused it.

**How it showed.** All workers were drained to spares, and the next allocation, on those spares, started from nothing. On a shared store, two takeovers made it stop as *log lost*. `export` and `store restore` missed the newest stores too.

**Cause.** `job.sbatch` gave each spare a subfolder, in which nothing else looks.

**Fix.** The subfolders are gone. A taker [fences the old process](bug-batch-spare-shares-store.md) and goes on in the rank's own folder.
Teaching every reader about subfolders was not chosen: a rank could then have several stores in one folder, and a start would have to pick one.

**Test.** `test_a_job_whose_hosts_were_all_drained_to_spares_resumes_from_the_same_folder`, which fails without the fix.
