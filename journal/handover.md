# Handover: a restart that never leaves the survivors without a log

**Problem.** A [founding](founding.md) sealed the old epoch, and then needed every rank for two disk writes. If another rank died in
between, no log could fail the open round, and all waited until it was back. The window was a few milliseconds on sound disks, and
without end if the restarted rank's disk was dead. Faults that come in bursts find it: see the last table.

## The options

Which log decides the next round is one decision that all must share. Taken by rank 0 after asking everybody, it is a two-phase commit, and blocks like one.

| option | verdict |
|---|---|
| Unseal when a rank is lost, unless the charter has gone out. | Halves the window. A rank that has answered cannot know whether rank 0 went on before it died. |
| Each rank goes back or forward by itself, and the voters' majority settles it. | A tie blocks, and a stillborn epoch on some disks would outrank the one that went on. |
| Finish the founding without the lost rank, under another founder. | Needs a second tree and a second election, and an absent voter would use up the tolerance for disks. |
| Refuse calls locally while sealed. | Ranks would count different numbers of failures, against promise 6. |
| **Let the old log take the decision.** | Built. It has a leader, elections and a way round holes in the tree already. |

The first four were only reasoned about. The price of the last is a second path, where the design had one for every restart. The sealed path
must stay for the first start and for a lost majority, and there the contract lets survivors wait.

## How it goes

The roll call now gathers evidence. If most voters still serve the newest epoch, all ranks store the promise and keep the *heir* in memory. Then the
old leader appends one last entry: the round fails as *restarted*, and the heir follows. Whoever hears that entry begins the new epoch at once.
Before it the old epoch fails rounds, and after it the new one does. Only one write by all ranks is waited for, instead of two.

- **Heirs outlive their attempts.** A later roll call may name a dead rank and never end, while an earlier entry is already in the log. So a
  rank keeps every heir until it is sealed, and begins whichever wins.
- **Nothing is buffered.** The entry goes to tree neighbours and between voters ahead of anything said in the new epoch. All other early
  messages are of kinds that repeat. A rank that speaks of another epoch is answered with the entry, since the dead may stand between it and the news.
- **The rank to name** is the dead one, and not the restarted one that it holds up. Where the roll call has not come, the two look alike.

## What a second reader found

The first version passed 5,000 simulated seeds at once. Reading it found five faults that they had not:

- A block's label could know of an epoch that no saved state did, and a power loss then stopped the job as *log lost*. Labels now carry the epoch's first ledger.
- A voter that was still in the epoch before when the order came never gave it to its log. If it then led, the restarted rank never joined.
- `join` returned before the charter was on the rank's disk, so one more lost disk could count as the second.
- Rank 0 learned of a void handover only if every rank said so, and one could be unable to. Only voters need to now, and there is a timer behind that.
- Copies that a rank was yet to be given were missing from its evidence.

That timer had a flaw of its own. A rank 0 that was paused for 10 s just after it had ordered the handover could call the roll once more when it woke.
One more round then failed as *restarted*, and named nobody. A pause alone did not show it in the simulator, since the news is read before the timer.
Freezing the whole host does (`a_rank_0_that_sleeps_through_a_handover_founds_no_second_epoch`). Time for which rank 0 did not run no longer counts.

Left, and stated in promise 10: the same scene with rank 0 cut off but running, in a window of 0.7 ms there. Rank 0 cannot tell that from a handover
that came to nothing, and a roll call once begun has no way to end without an epoch.

## The check can fail

`cargo xtask sim --seeds 400 --weather aftershock` kills or pauses a rank at a chosen moment of another's founding, in chains, and holds the time bounds against it.

| | seeds that fail |
|---|--:|
| as built | 0 |
| always sealing, as before | 144 |
| without the answer to a rank in another epoch | 16 |

Two of 2,000 seeds then failed, each with three deaths in a row. In one, a roll call came while a voter had yet to hear of the last handover, so
the log seemed to lack a majority and all were sealed. Such a voter now counts. In the other, a new rank 0 had taken over its children's channels
with a roll call that they refused, so they no longer missed their parent.

Counting the restarted process as a member from the promise on was a mistake too. If that step stalled, a newer process yielded to one that had never
begun: 5 of 60,000 `--weather feud` seeds, against none before. It now counts from the order to hand over, as it did from the charter.
One of the five remains (40476), in the corner that promise 11 states: the news of the member had been held up for seconds.

The check's first version demanded the dead rank's name, and failed rightly behaved jobs in which that rank was the only seed: nobody could know that the other was back.

**Seed 4263 failed**, alone of `cargo xtask sim --seeds 5000 --weather aftershock` at 714b3ae, and at 8826714 too: no commit within 5 s of a restart.
Its founding takes 0.09 s. But rank 0 comes back on a second host, so it must hold copies for all seven others, of 8 kept rounds. It fetches them from one
holder at a time, through sockets of 1 KiB with a round trip of 4 ms, and is at the third when the time is up. Promise 9 allows for the fetching; the judge's
5 s do not, and were left as they are. [Several holders are now asked at once.](catching-up.md)
