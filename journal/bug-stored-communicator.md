# Bug: a communicator's stored rounds were never found again

**Found by** a tester of the clients.

**How it showed.** With `COSCATTER_DURABILITY=stored` and no store, rounds were synced and nothing was said. After a crash the same command started from nothing.

**Cause.** The temporary folders were named after the communicator's key, which is new each time.

**Fix.** Such a world is refused, and told what to set. A plain join under a derived key has temporary stores that no later start finds either, and must have (bug 10). They let survivors read a dead rank's block, so that stays, and rank 0 now says what it means.

**Cost.** A setting that was accepted is refused. Two cases of `bindings/tests/test_mpi.py` used it, and now name a store.

**Tests.** `a_communicators_world_is_not_stored_where_no_restart_could_find_it` in `crates/coscatter/tests/end_to_end/jobs.rs`. It failed without the fix.
