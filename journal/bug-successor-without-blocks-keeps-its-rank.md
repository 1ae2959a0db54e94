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

## Without room or time for them

**How it showed.** If the deputy lacked the room, or needed over half the join timeout, the move went on without third copies, and the bug was back.

**Fix.** A fetch may take any time: the deputy tells the successors of its progress, which extends their joins. If it lacks the room, or nothing comes for half the join timeout, it *declines*.
It has the voters revoke the lease, and answers no roll call with that store for as long as the lease could last. The old launcher starts its ranks again. Neither a drain nor a return tries again, since each try sends the job back to its checkpoint.

**Guessed wrongly.** At first the ranks still moved: their old processes had stopped, so the spare took them over as those of a lost host. After a deputy has declined, they are now left to their launcher for as long as that is heard.

**Tests.** `a_host_is_taken_over_that_is_lost_after_a_move_had_no_room_for_third_copies` was the expected failure. `ranks_stay_where_they_were_if_a_disk_has_no_room_for_third_copies` replaces a test that demanded the move.
`test_moves_drains.py` has a drain and a return on real processes.

**Cost.** Such a move fails, after one restart of its ranks. To force it, end the old launcher. If that happens during the move, the takeover can wait for the timeout and 8 s more.
