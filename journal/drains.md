# Drains, and absorbing a lost host

**Decision.** Both are takeovers under the spares' lease. A voter counts a drained host as missed, and the leader starts no round after the checkpoint. An absorber is a spare that waits a moment and takes a share.
Nothing new is in the log or on a disk. None of the other options was built.

| question | chosen | not chosen, and why |
|---|---|---|
| How do all ranks hear together that a checkpoint is wanted? | `wants_checkpoint` is a short round of its own. | A flag in the log: no round, but a change to the commit protocol and the stored format, and ranks with open rounds could see it at different calls. |
| When do the drained ranks end? | When their successors shut them out. | At the checkpoint's commit: with no spare after all, or a partner that is lost just then, the drain would have stopped the job. |
| Who remembers a drain? | The command, which repeats it to the voters. | The log: a drain that outlives its command would need a second command to call it off. |
| Does a drain wait for a checkpoint? | If the job has one, or its program has asked about one. | Always: a program that resumes by its tags would wait for ever. |
| How do spares go before absorbers? | An absorber waits for two of its gaps and 250 ms. | A list of spares at the leader: one that has died would hold up the absorbers. |
| Where do copies lie after absorbing? | By the ring of hosts, as ever, so most move. | A ring by each rank's first host: it moves few, but adds a field to every saved member. It is the thing to try if the first round after absorbing proves too slow. |

Every host may be an absorber. With a spare's four offers a second to five voters, 256 hosts would make 5,120 connections a second. So an absorber asks one voter at a time while all is well, and less often in a large job: 250 a second in all (calculated).

## Wrong guesses

- **A vacancy is filled when its first rank has another store.** For a lost host no epoch begins before all ranks are back. A drained host's old ranks still answer, so the first run began two epochs, and the drain ended after the first.
- **The old ranks notice.** One saw only silence, and would have waited for the whole timeout. The voters now tell them.
- **It is enough that the leader holds rounds back.** When rank 0's host was drained, the new rank 0 led, and knew of no checkpoint that was waited for. The job made 28 steps while its other rank started, and repeated them. Now every voter holds a partly moved job, and the command tells new voters.
- **A partly moved host is only a passing state.** If the spare ended just then, the host counted as two, and each needed a spare. Now a voter with a lease answers no roll that has successors for only some of its ranks.
  A barrier in the spare's launcher would have left a window, and merging small hosts for a spare would have changed what spares take. Neither was built. Absorbers' shares can still join apart.
- **A drain may end with its command.** Once ranks were granted, the job went on, and then repeated those steps. A lease now keeps the drain on.
- **A holder that has restarted answers like any other.** Only if rank 0 has called the roll, which opens the channels. With rank 0 away, the leader now asks the seeds where it is, and polls it by post.
  Letting the leader call a roll was not built: it would give fencing a second author.
- **An absorber needs only one lease at a time.** No share joins until all are taken. If a second host was missed once each absorber had a share of the first, the job waited for ever.
  The first 200 seeds of `--fault-mix drains --checkpoints` showed that twice. A machine now offers again under a new name, and is passed over while the others have room.
