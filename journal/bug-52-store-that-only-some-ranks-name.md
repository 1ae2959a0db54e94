# Bug 52: rounds committed as stored, and no restart found them

**Found by** a tester of the clients.

**How it showed.** Open MPI gave `COSCATTER_STORE` only to the ranks on its own machine. The others used temporary folders, and after a death the job stopped as *log lost*.

**Cause.** Nothing compared the ranks' kinds of store.

**Fix.** A rank's greeting to the seeds says whether its store is named, and a difference is refused as one in the settings is (`commit/store_kind.rs`). So it holds for every way to join, and for a rank that comes back without the job's store. The path is not handed on: it may mean nothing on another machine. A job that already runs on temporary stores takes a rank with either kind.

**Cost.** The wire: one byte more in a greeting. A job that mixed the two kinds on purpose must now name a store on every rank.

**Tests.** `a_world_in_which_only_some_ranks_name_a_store_is_refused` and `a_rank_that_comes_back_without_the_jobs_named_store_is_refused_alone`, in `crates/coscatter/tests/end_to_end/jobs.rs`. Both failed without the fix.
