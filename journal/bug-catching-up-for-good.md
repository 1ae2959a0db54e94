# Both holders of a deleted block stayed *catching up*

**Found by** the check of upgrades, and traced by a test of the store on real processes.

**How it showed.** Both files of a pinned block were deleted while their holders waited in a round. A third rank's reads gave *unavailable* for ever, so it never made its call.

**Cause.** The wait: repair did nothing in a round, for its memory's sake, so neither holder learnt that the other had nothing.

**Fix.** Repair goes on in rounds, one block at a time and no faster than the disk writes.

**Cost.** A repair shares the link with the round, and holds up to about 3 MiB of records.

**Tests.** `a_rank_in_a_round_finds_out_that_a_block_is_lost_and_tells_its_readers`.
