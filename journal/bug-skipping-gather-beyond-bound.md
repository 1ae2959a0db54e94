# A gather that skips exceeded the memory bound

**Found by** a test of the clients.

**How it showed.** With 100 million indices a rank grew by 383 MiB, against a bound of 263.

**Cause.** It made a pattern of all its indices, since only patterns could skip.

**Fix.** The source leaves those cells out as it reads each batch.

**Cost.** Each pass looks at the indices twice, and a batch with a skipped cell stages the rank's own cells too. No pattern is made. Not measured.

**Tests.** `a_gather_that_skips_stays_within_the_bound` in `crates/coscatter/tests/end_to_end/peaks.rs`. Seen to fail without the fix. `a_gather_that_skips_leaves_those_outputs_alone_in_any_number_of_passes` checks the values.
