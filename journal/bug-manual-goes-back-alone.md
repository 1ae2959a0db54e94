# The manual's program went back to its checkpoint on one rank alone

**Found by** a test of starts and restarts.

**How it showed.** With set-up calls in `run`, as the page advises, a pause during `restore` ended the job as a mismatch, or committed a wrong allreduce.

**Cause.** tide.py caught *unavailable* round the whole of `run`, though only one rank hears that error.

**Fix.** It repeats only the read. Tidewater was read for the same mistake, and makes no round again after that error.

**Cost.** None.

**Tests.** `test_the_program_that_resumes_stays_in_step_when_one_ranks_read_is_unavailable` in `bindings/tests/test_manual.py`, which injects the error. Seen to fail without the fix. The script that showed the bug has its own copy of the program, and passed three of three runs with the same change.
