# An absorbed rank 0 was restarted without its input

**Found by** an outside test of the launcher. It read from the end of its file, and the job committed other sums.

**Cause.** Only the launcher whose first rank was 0 noted where the input began, and only with `--max-restarts`.

**Fix.** Every launcher that may start rank 0 twice does so, once for its whole life.

**Test.** `test_an_absorbed_rank_0_reads_its_input_again_when_it_is_restarted` in `bindings/tests/test_moves.py`, which fails on 0.2.0.
