# A drain onto a full disk succeeded, and stopped the job

**Found by** an outside test of the operator's commands. The spare had room for its state but not for its blocks. The drain exited with 0, and nothing committed again.

**Cause.** The drain, and the old launcher, took the new epoch for the end of the move.

**Fix.** Both wait until all ranks have caught up. If the spare is lost before that, as when its join times out, the old launcher takes its ranks back under a lease.

**Test.** `test_a_drained_host_takes_its_ranks_back_if_the_spare_is_lost_before_it_has_their_blocks` in `bindings/tests/test_moves_drains.py`, which fails on 0.2.0.

**Cost.** Rounds fail as *disk* until the spare has room or ends.
