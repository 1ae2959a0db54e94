# A rank 0 that enlarged its input's pipe got only 4 KiB

**Found by** a test of the launchers.

**How it showed.** With `--max-restarts`, a rank that used `F_SETPIPE_SZ` counted 2,048 lines of 100,000, and the job exited with 0.

**Cause.** The launcher took "writable" for "all has been read", which holds only for a pipe of one page. It then took "nothing read" for the end.

**Fix.** It waits until the pipe is empty. To sleep meanwhile, it shrinks the pipe again.

**Test.** `test_a_rank_0_that_enlarges_its_pipe_gets_all_its_input_at_each_start`, which fails on release 0.2.0.

**Cost.** With restarts, a larger pipe does not make the input faster.
