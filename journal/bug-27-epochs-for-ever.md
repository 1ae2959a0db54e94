# Bug 27: on slow disks, one restart founded epochs for ever

**Found by** the review that opened this round.

**How it showed.** With syncs of over 10 s, rounds failed as *restarted* without end, naming nobody. A rank 0 that was cut off through a handover failed one more.

**Cause.** Rank 0 calls the roll again if a handover takes 10 s, and every roll call ended in a new epoch, whose handover was as slow.

**Fix.** A roll call ends there if every rank serves or has promised the last epoch, and that has the very processes on the roll. The order that calls it off carries the entry that named the epoch, for those who lag.
The patience is as it was, so a log that has stopped is still found out. Promise 10 has lost its exception.

**Cost.** One more order on the wire, and an epoch's id in the evidence.

**Tests.** `one_restart_on_slow_disks_founds_one_epoch` and `one_restart_does_not_fail_rounds_for_ever_if_a_sync_takes_over_10_s` in `scale/slow_disks.rs`, and
`a_rank_0_that_is_cut_off_through_a_handover_founds_no_second_epoch` in `scale/tests.rs`, of `coscatter-sim`. All failed with the fix switched off.
