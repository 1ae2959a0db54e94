# A job waited for a host that was lost while a move's successors fetched from it

**Found by** the simulator's `--fault-mix moves`, once it dealt the loss of a host during a drain or a return.

**How it showed.** The new ranks joined. The host with the other copies of their blocks was lost before they had fetched those. No spare took that host over, since no holder answered.
Nothing was lost. But without the move the takeover would have gone ahead.

**Cause.** A move gave up one of a block's two holders before it had another. The old store still had the block, but was no longer the epoch's.

**Fix.** The leader's poll appoints a *deputy* on a third host (`vacancies/deputies.rs`, `blocks/third_copies.rs`). At the roll call with the successors it casts no further yes, fetches those blocks, and answers only then.
In the next epoch they are extra replicas, which takeovers and repairs already use. If the holder is lost before that, the move gives way, and the old ranks start again.

| not chosen | why |
|---|---|
| The old launcher takes the ranks back. | Of three hosts, that leaves no quorum of the epoch's stores. |
| The successor fetches before it shuts out its predecessor. | Channels go by rank, so it would need a second way to move blocks. |
| The deputy fetches before the lease is granted. | It was built first, and [had four bugs](bug-third-copies-too-early.md). |
| A return holds the job's calls, as a drain does. | A returning host whose program never joins would hold them for good. |

**Tests.** `a_host_is_taken_over_that_is_lost_before_a_successor_has_fetched_from_it` and its neighbours in `scenarios/recovery/leases/losses.rs`, and
`test_a_host_is_taken_over_that_is_lost_before_the_ranks_of_a_drain_have_their_blocks`. `--fault-mix moves` no longer brings a lost host back.

**Cost.** A drain or a return to another store fetches the moved blocks twice, and rounds fail as *unreachable* during the first fetch.

**Still open.** If the deputy lacks the room, or needs over half the join timeout, the move goes on as it used to: `known_issue_a_host_that_is_lost_in_a_move_without_third_copies_is_waited_for`.
