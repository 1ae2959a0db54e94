# A restart on two replaced stores went on without its checkpoint

**Found by** the outside check of spares.

**How it showed.** Two partners were drained to spares. After a power loss all machines ran their old commands. The two joined on their old stores, one rank's blocks read as *lost*, and the job committed on.

**Cause.** Rank 0 foresaw the loss, had the ranks look beside their stores, and then promised anyway. It saw only the newest round, and a handover was not checked at all.

**Fix.** Every membership check and seal gathers which blocks the ranks have. If a kept block is on none, and some rank is not on its store of the last epoch, those ranks stop as *stores missing* before any promise (`control/orders.rs`).
A running holder also answers for rounds that commit during the check.

The same rule covers a spare that joins after its lease has ended, and a rank that is started by hand beside one: whoever starts them, no epoch begins without a block's last holder.

**Tests.** `a_start_on_the_old_stores_of_two_replaced_partners_stops_and_the_job_resumes_on_the_new_ones` and `a_running_log_hands_over_to_no_epoch_without_both_holders_of_a_block_until_they_are_declared_lost`.

**Cost.** Giving up a block takes a declaration. A recovery sends about two bytes for each block up the tree.

Idle spares [now offer their stores](bug-resume-ignores-spares.md) to a job that starts.

**The fix broke** starts after a block had been given up: a kill in a recovery, or one replaced host, needed a declaration. A first repair lost blocks, and was undone. [Saving the loss](bug-stale-store-passes-for-current.md) has ended both.
