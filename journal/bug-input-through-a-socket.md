# A restarted rank 0 got no input if that came through a socket

**Found by** a test of the launchers.

**How it showed.** Behind a pipeline of ksh93's kind, the job counted 0 cells for 100 after one kill, and exited with 0.

**Cause.** Only a FIFO was kept for the next start.

**Fix.** A socket is kept in the same way, with `MSG_PEEK` in place of `tee`.

**Test.** `test_a_restarted_rank_0_rereads_an_input_that_comes_through_a_socket`, which fails on release 0.2.0.
