# Suspicion: whom a failure names

**Decision.** A rank that gets no answer from a peer no longer votes against the round. It reports its suspicion to the voters.
Each voter pings the suspect, and the round fails as *unreachable* once most of them get no answer either (`commit/suspicion.rs`).
The guarantee for partitions has its first wording back, and now also says outright what the outside check always demanded:
no rank of the side with most voters is named.

## The problem

Both sides of a partition find each other silent. A rank of the smaller side voted no, and that vote could not be taken back. It
waited in a channel, and if the partition healed before the larger side had recorded a failure, it could get there first. A healthy rank
was then named, and an operator would restart the wrong host.

[The outside check](chaos.md) saw it three times. Each cure was a further delay on the accuser's side, and after the third the guarantee
was narrowed instead: "if it heals just as the timeout ends, a failure can name a rank of either side".

**Why no check had pinned it down.** The outside check was never loosened, but it met the race in about 1 job of 40, so a clean run meant
little. The simulator's judge accepted any name under any partition. Now `--weather partition` strikes one partition at a time, heals most of them within 2 s after the
timeout, and holds each name against the sides. On the old code **37 of its first 500 seeds failed**: this was no narrow window.

## Options

| option | why not |
|---|---|
| Delay the accuser's verdict while links come back. This was the old code: 0.6 s after a quiet peer answers, and 2.5 s after another rank was named. | A vote that was cast *before* the healing is not delayed by anything. |
| Count silence only from the accuser's last contact with most voters. | It rests on how soon TCP recovers, and every slow peer would make a rank call the voters. |
| Let the log's leader check the suspect. | For over a second after a partition begins, the leader can be on the smaller side, and its entry can commit after the healing. |
| If the suspect answers, name the accuser. | The accuser may be on the larger side, and the suspect just back. |
| **Most voters confirm.** | Chosen. The others were rejected on paper. |

Any majority includes a voter of the larger side, and that voter reaches its whole side throughout. So it does not matter how stale a report or
a confirmation is, nor when TCP recovers. The two delays of the first row are gone.

The first 1,000 seeds now pass. So did `cargo xtask chaos --seconds 60 --testbeds 6 --seed 120 --only partition`, run once: 307 partitions, refused after at most 2.54 s with a timeout of 2 s.

## What it costs, and what it assumes

- A silence is heard up to 0.6 s later: that is how long a suspect has to answer a voter. It takes the place of the old 0.6 s in the budget of
  the timeout plus 2 s. A dead process refuses the dials of the voters next to it, which confirm at once. A voter that reaches it through a relay waits 0.2 s, [unless its own host has seen it end](hedging.md).
  That was 0.35 s at first, and 1 of 10,000 `single` seeds (40002682) then missed the 1 s: the dead rank was the leader's parent, so the outcome waited for the log's next heartbeat too.
  The shorter wait left only 79 ms in a sweep of that scene. Now the leader tells all voters of a failure at once, and the sweep holds it to 0.75 s.
- Reports go up the tree, and each rank passes on a suspect at most twice a second. So the voters do not hear from every rank.
- It assumes that a healthy rank answers a voter of its own side in that time. A second fault there, such as a pause, can still get it named.
- Two ranks can lack any way to each other while most voters reach both, which takes several cuts. The voters believe a report that is kept up for 10 s,
  so such a round still fails, but 10 s later than before. The table of faults had no time for that case, and now has one.
- A rank that is known to have *restarted* is no suspect: its successor would answer the pings. That is still a plain vote.

## A suspect that answers at once

When a suspect answers, the network may be healing, so all peers get the time that TCP needs. Without the old delay, a rank became a suspect 0.6 s sooner, and
an answer in those 0.6 s took back the suspicion of a host that had really gone silent. A test had held just that, and was removed with the delay.
Now an answer before the voters can have judged clears only its own rank. `a_link_that_stays_down_while_others_come_back_one_by_one_gets_its_rank_suspected` failed before.
