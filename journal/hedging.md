# News of a death does not wait for a detour

**Decision.** A rank that has word of an absence *hedges* the channels on which its council speaks: it copies their unacknowledged control frames
by two detours that share no relay (`channel/hedge.rs`, `commit/council/alarm.rs`). The channel keeps its way, and bulk keeps [its patience](stalls.md).
Voters do not wait for a suspect that its own host has seen end. And they tell the outcome to the children of the rank that it names.

| option | verdict |
|---|---|
| Seek and take detours sooner | On paper. A death leaves 0.5 s for two crossings of the cut, and TCP's first back-off is 0.2 s. Steps without faults would have resends again. |
| Take the first way that echoes, but only when there is such news | On paper. Each crossing waits for a probe first. All bulk is sent again, and once more when the usual way answers. |
| Tell all ranks which relay has died | On paper. That mends a detour through the victim, but not a fresh cut, and the word itself must cross. |
| Send the council's messages also as unnumbered datagrams | On paper. Each must then bear doubles and any order, and none brings the outcome that is stuck before it. |
| Always hedge control | On paper. It triples the small messages of every round. |
| **Hedge numbered frames, during an alarm** | Chosen. The receiver already drops doubles by their numbers. It needs no timer and no knowledge of where the cut is. |

## The problem

`cargo xtask chaos --seed 6000003 --seconds 170 --job-seconds 170` failed in two runs of four, at the same kill: of rank 3, during a cut from host 0 to host 1.
Rank 2 heard of it after 1.00 and 1.02 s, and all others after 0.7. The simulator gave the same figures, so the loaded machine was not the cause.

| until | the chain of waits |
|--:|---|
| 0.5 s | Rank 2 has been refused by its neighbour for long enough, and reports it. |
| 0.7 s | Most voters reach rank 3 only through relays, so they see no refusal. They give it 0.2 s to answer, and the round fails. |
| 1.0 s | The root's detour to rank 2 led through rank 3. Its next frame goes unanswered for 0.5 s, it searches, and it takes a second echo to leave a way. |

We read the last row from the times and the rules, and from the fact that only rank 2 was late and hedging cures it. The last wait follows the timeout, which was 2 s there.

**Two wrong beliefs.** The scene's 90th percentile of 0.9 s looked like a promise with no slack. But those are kills of the log's leader, for which 3 s are promised;
nearly all others took 0.51 s. And we took this for a near miss. But that scene kills only once rounds commit by the detour. A kill *before* that waited for the detour,
for seconds even in an idle job, and the guarantee has no such exception. The longer patience under load had only widened a hole that was there.

## What we measured

In the simulator (`scale/cuts.rs`), the longest time until every survivor has heard. The victim does not lead, and the timeout is 10 s but in the first row.

| scene | before | after |
|---|--:|--:|
| 4 hosts of 2, a detour through the victim | 1.02 s | under 0.6 s |
| 3 hosts of 2, killed 0 to 2.6 s after the cut | 5.4 s | under 0.6 s |
| the victim is back at once, 0.1 s after the cut | 2.9 s or more | under 0.6 s |
| the victim's child is behind the cut, and is no voter | 10.4 s | under 0.6 s |
| full links of 8 Mbit/s, killed 0.1 to 5 s after the cut | 7.2 s | under 0.75 s |

Each rule was switched off in turn. Without hedging all rows fail. Without the word of the victim's host they take 0.72 s. Without telling the children, the fourth takes 10.4 s again.
A fourth rule, to hedge back to whoever reports, changed nothing and was removed: the next heartbeat does that.

A wider sweep, of 3,658 kills on eight shapes of job, gave at most 0.55 s, and 1.9 s for the leader, whose election can take two tries.
With real processes, the kill that had failed was heard after 0.51 s by all. Of 44 kills of other ranks than the leader, in that seed and the next, the slowest took 0.66 s, with over 100 runnable threads for 32 cores.

The other timed scenes of `tests/chaos/short.py` have slack already, so none was changed:

| | the slowest seen | promised |
|---|--:|--:|
| a kill | 0.55 s | 1 s |
| a kill of the leader | 0.91 s | 3 s |
| a pause or a power loss, with a timeout of 2 s | 2.51 s | 4 s |
| from a restart to a commit | 1.01 s | 5 s |
| until `coscatter status` names the culprit | 0.66 s | 5 s |

## The details that matter

- **Why two detours.** One cut and one death must not stop all three ways. So the pivots differ, and so do their relays on the hosts of both ends.
  They are the same for every frame of a channel, since a copy after a gap is dropped.
- **A hedged frame's acknowledgement says nothing for the present way.** If it counted, retries that fail four times a second would put off the detour for ever, and reads with it.
- **The first 0.5 s stay**, even for a certain death. A rank that is back within them costs one failed round, not two.

## What it costs, and what is left

- While a rank is away, the council's messages between hosts are sent three times, and links to the pivots are dialled. The copies count as `detours`.
- A copy is sent once. If a relay's queue is full, or a second fault stops it, the news waits for the detour as before.
- **News still waits in a link's own queue.** [The window](pacing.md) lets a host have 768 KB in flight however slow its link. On simulated links of 4 Mbit/s, whose queues drop nothing,
  that is 1.5 s, and a kill amid a large round was heard after 2.2 s with no cut at all. At 100 Mbit/s it is 60 ms.
