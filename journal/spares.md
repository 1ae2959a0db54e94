# Spares

**Decision.** A spare polls the voters. The log's leader grants it a lost host once every kept block has a holder that has answered, and most voters
have recorded a lease. The spare renews the lease until its ranks have joined, and kills them if it can't. The takeover itself is an ordinary restart.

| who decides | for | against | |
|---|---|---|---|
| the spare, from `coscatter status` | no new message | two spares take one host; a status lists 16 ranks; nothing says who holds what | not built |
| the leader alone, with a lease of 30 s | little code | a new leader forgets the lease, and can give away the partner of a host that is being taken; a program that takes over 30 s to start uses up every spare | not built |
| an entry in the log | durable | changes the commit state, the store's format and the model check, for something on which no answer depends | not built |
| leases in the memory of most voters, renewed | any two majorities meet; no timer, and no message without spares | forgotten if most voters restart, but then there is no leader either | **chosen** |

## The problem

A replacement by hand committed within a second, but somebody had to start it. And that somebody can be wrong: replacing a paused owner and its
paused partner loses blocks that waiting would have kept.

## What was decided on the way

- **Holders are asked, not inferred.** A partner that answers pings may be a spare that is still fetching. So each says of which owners it has every block of
  `CommitState::blocks_of` on its disk, which covers checkpoints and pinned rounds. A block that is lost already does not count, since no wait brings it back.
- **All owners are polled.** The first version asked only about ranks that were known to be missing. In a partition of three hosts, that could grant the first before the other two were suspected.
  The leader now sends one small message to each rank, once a second, and only during a takeover.
- **Only a host's first rank is watched.** Waiting for its others to time out too would double the time. One suspect, and 0.6 s without an answer from the rest, is enough.
- **The leader looks again when a holder answers.** Two paused hosts wake one after the other, and the first would otherwise vouch for the takeover of the second. This was found by reading, not by a failure.
- **Voters stand in for seeds.** The list of seeds is part of a world's id, so they can't be added to it. They go through the launcher's file in memory, where ranks also note each epoch.
  That tells a spare that its ranks have joined, and lets `--max-restarts` work after all seeds have died.
- **No `--max-takeovers`.** A spare takes one host and ends with its program, so their number is the limit.
- **No rule that the last round failed as unreachable.** The voters' own silence is the same evidence, and fresher.
- **A close is too brief to be polled for.** A spare ends when the voters' ports are closed and nobody has answered for 5 s. A firewall that rejects looks the same, and costs only the spare.
- **A bare job refuses spares.** Every block has one holder there, so the rule could never be met.
- **Domains join machines**, by the union-find that joins containers. The ring of partners is unchanged, so a spare in another rack moves many copies.

What remains: a spare that is paused after its grant, for longer than the lease, may have a rank greet the job before its supervisor kills it. That loses a block only
if the old host has come back and its partner has been given away meanwhile, and the old host's disk still has it.

`drain` needs only another reason for a vacancy, in `Vacancies::find` and the voters' `misses`. `--absorb` needs `find` to split a host by each offer's room, and a ring that is ordered by a rank's first host.

## Checks

The simulator passed 600 seeds of `--fault-mix spares`, and the chaos test all 31 partitions of 6 hosts with spares on both sides. Both catch `hasty-grant`.

With `--checkpoints`, seed 65 of 150 waited for ever. A host crashed for good 0.25 s after the takeover of the host whose copies it kept, while that spare was still
fetching the checkpoint. The scenario was blamed at first, and made to look at the disks too. It was right: a spare [now fetches the checkpoint before it joins](checkpoint-repair.md), and that allowance is gone.

## Times

From a busy machine and a debug build: 6 hosts of 2 ranks and 2 spares, 200 Mbit/s, 5e5 writes a rank, one seed, a timeout of 10 s, one run each.
The time runs from the fault to the next commit, and includes fetching the blocks. Every step had the digest of an undisturbed run.

```sh
bench/testbed 8 200 bench/takeover.py kill:5 kill:2 kill:0 kill:1+4 silence:5 silence:0 silence:0+5 pause:3+5:60
```

| fault | seconds | bar |
|---|--:|--:|
| a host is killed | 1.68 | 3 |
| a voter's | 1.84 | 3 |
| rank 0's, with the only seed | 1.69 | 5 |
| two voters' at once | 2.56 | 5 |
| a host falls silent | 11.75 | 15 |
| rank 0's | 11.11 | 17 |
| rank 0's and another | 11.19 | 17 |
| an owner and its partner are paused for 60 s | no takeover, nothing lost | |

After that pause the next commit came 14.6 to 14.7 s after the hosts woke, in three runs. The polls were suspected, but two runs without spares took 14.6 and 15.0 s. The cause was [the benchmark's own sleep after each failure](tests-that-fail-now-and-then.md#a-commit-15-s-after-a-pause).
