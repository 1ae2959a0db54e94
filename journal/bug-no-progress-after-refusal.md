# After one refused block, a join's fetching no longer counted as progress

**Found by** reading, in the check of changed tests.

**How it showed.** It was not seen in a run. A long catch-up on a disk that had been freed would run into the join's timeout.

**Cause.** Records counted only while no refusal was on record, and that stayed until the repair was done.

**Fix.** A stored block is progress, and so is getting further than any refused try did.

**Cost.** None.

**Tests.** `fetching_is_no_progress_while_the_disk_refuses_the_blocks_and_is_again_once_it_takes_them`.
