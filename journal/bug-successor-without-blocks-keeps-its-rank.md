# Open: a successor that cannot fetch its blocks keeps its rank

**Found by** the simulator's `--fault-mix moves`, once it dealt the loss of a host during a drain or a return.

**How it shows.** The new ranks join. The host with the other copies of their blocks is lost before they have fetched those. No spare takes that host over, since no holder answers.
Nothing is lost, and the drain does not report success. But without the move the takeover would have gone ahead.

**Cause.** The blocks are still in the old ranks' stores, whose launcher waits. It starts a rank again only if the successor has not joined.

**Why it stays.** The old store is no longer the epoch's. Where the two hosts have most voters, an epoch without either is refused as *stores missing*. Elsewhere the old launcher could take the rank back,
but only the leader knows that a holder is lacking, and a launcher needs the word of all voters. Neither was tried. The whole cure is to fetch before the old process is shut out.

**What to do.** Bring the lost host back with its disk. The simulator does that when the machine has the last copy of a block among the job's ranks.

**Test.** `known_issue_a_rank_is_not_taken_back_when_its_successor_has_joined_and_cannot_fetch_its_blocks`.
