# A job that always had `--resize` could split

**Found by** a comparison of the promises with those of 0.2.0. The model check then gave the run.

**How it showed.** At an unchanged size, a start with the option went on with half of the voters, or with fewer and `COSCATTER_LOST`. If the declared stores were only cut off, both sides committed.

**Cause.** [An earlier fix](bug-resize-refuses-a-new-disk.md) gave every such start the plain quorums, and with them the declarations.

**Fix.** A start with the option needs more than half of the voters again. Ranks that return to a running job need a plain quorum, and no declaration counts for either.

**Tests.** `cargo xtask model FalseLossInResizes` and `a_start_that_may_resize_needs_most_voters_at_the_same_size_too_whatever_is_declared`. Both failed before.

**Cost.** A whole job on two hosts that has lost a disk must be started without the option, as in 0.2.0. The error says so.
