# A rank vouched for blocks that it had wrongly given up

**Found by** reading the poll of holders.

**How it showed.** It was not seen in a run. A spare or a drain could oust a block's real holder, on the word of a rank that took the block for lost, or could not read its own file.

**Cause.** An empty answer meant "missing" whatever its reason: a block that had expired at the holder, or that the holder was just storing. A file counted as held though it gave errors.

**Fix.** Holders give their reasons, and *busy*, *cannot* and *expired* leave the block wanted. A rank vouches only for a file against which nothing is known.

**Cost.** A takeover waits while the only other copy gives errors.

**Tests.** `a_block_is_not_given_up_for_a_holder_that_is_busy_cannot_read_it_or_has_seen_it_expire`,
`a_rank_does_not_vouch_for_a_file_that_gives_errors`.
