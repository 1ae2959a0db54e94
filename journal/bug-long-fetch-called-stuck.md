# The simulator called a job stuck while a checkpoint crossed a narrow connection

**Found by** the simulator: seed 11063036 of `--fault-mix duplicate-rank --checkpoints`, at c0858a51. A join took 35 s.

**Cause.** The umpire was wrong. A rank had left the job's only host, and so had to hold the copies of all the others. It fetched 1,848 records, or 0.95 MB, and never waited for more than 0.21 s.
That seed's sockets hold two records, and a packet takes 30 ms, so a connection carries 34 kB/s. The fetch got 27. Promise 9 allows the time of the fetch, but the umpire's limit counted only the blocks of scatters.

**Fix.** The umpire's clock stands still for each tenth of a second in which a joining rank has been given a record. In a whole run it does so for no longer than one connection needs for the checkpoint. So neither a fetch that stalls nor one that begins again and again is excused.

**Tests.** Other fixes have since changed that seed's faults, so `long_fetches.rs` stages it. `a_job_is_not_stuck_while_a_checkpoint_crosses_a_narrow_connection` fails without the fix. `a_fetch_that_has_stopped_is_allowed_no_more_time` guards the limit.

**Cost.** None. The library is unchanged. It fetches a checkpoint's blocks one after another, where all holders at once would be quicker on such connections.
