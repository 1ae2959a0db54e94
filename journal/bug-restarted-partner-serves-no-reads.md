# Bug: a restarted partner served no reads while the owner was down

**Found by** the outside check.

**How it showed.** An owner was dead, and its partner was restarted on its intact disk. Reads of their cells waited for three timeouts, and gave *unavailable*.

**Cause.** A process refused all reads until it had been in an epoch, and there is none without the owner.

**Fix.** It serves the blocks that it has verified on its disk. A block's id names its epoch and round, and the asker has heard that commit, so an old disk can give no other values.

**Cost.** None.

**Tests.** `a_partner_that_has_restarted_serves_its_copy_while_it_waits_for_the_owner` in `crates/coscatter/tests/end_to_end/resuming.rs`. Seen to fail without the fix.
