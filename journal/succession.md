# Succession: which of two processes is the rank

A rank is started again while its last process may be dead, paused or cut off. The later start must win, and the
other must stop. Safety never hung on this: [founding](founding.md) is safe whichever wins, and its model lets
replaced processes come back. But the launcher watches only the newer process, and so does the user.

The corners that this page leaves open are taken up in [fencing](fencing.md).

## The problem

The first version named each start by its wall clock, and the greater name won. A restart whose clock was behind
noticed that its predecessor claimed to have started in its future, and took a greater name. That rule cut both ways:

- An older process that had never joined saw a successor "from the future", and took the rank back.
- A dead predecessor's last post, arriving late with a greater name, evicted a healthy successor.

The simulator's judge excused both whenever clocks differed, and stopped checking such a run. Without the first
excuse, 6 of `cargo xtask sim --seeds 12000 --weather storm` failed.

## Options

| option | why not |
|---|---|
| Numbers handed out by a seed | A process that was cut off asks later, and gets the greater number. After a restart of the whole job all begin at 0 again, below any process that was left over. |
| The member keeps its seat while it answers | A restart beside a paused process would wait for the timeout, and promise 9 gives it 5 s. |
| Stop any process that was running while an epoch was founded without it | One number in the evidence. But the newer one loses if the older joins first, even with true clocks. |
| **Compare ages** | Chosen. None of the others was built. |

Every process knows how long it has run, and so does whoever has held its card. An age in a message is a lower bound,
since only the time in transit is missing. So *a rival that is older than I am* is a proof, and the newer process is
always the one that can have it. The rest follows from that (`commit/succession.rs`):

- A claim takes a seat only if it names the holder as settled with. A late post names nobody, and is refused.
  A restart pays one more exchange of posts.
- A process without a proof challenges the rival, who answers with its own. If there is no answer within 1 s, the
  process yields to a rival that has joined, and passes one that never did.
- Between two members of one history, the later epoch wins, with no ages at all. A frozen virtual machine can't tell its own.
- Names still order the channels. A winner with a lesser name takes a greater one, now even after it has joined:
  it seals its epoch, and the job sees a restart.

## What the simulator found in it

Each line is from `--weather storm`, with the excuses gone. Failures fell from 45 in 8,000 seeds to 1 in 60,000.

| what showed | cause | cure |
|---|---|---|
| No founding ended | A survivor dropped the frames of a restart with a lesser name. The seed refused the dead one's claim, and told only the dead one. | Tell the holder too, when another rank holds a greater name. |
| The same | A rank kept the claims that it had refused as they were, so their ages stood still. | They age too, and are announced. |
| The same | A roll call under a lower ballot was dropped unread. | Its rank 0 is questioned. |
| The same | An age was too great to yield to, and too small for a proof, for ever. | A time limit. |
| The older won | Our first cure for that took the sender's word for who was older. A delayed post had made the receiver look younger. | Never. |
| The newer stopped | A dead member's age was hearsay, from a post that had been a second on its way. | Only a rank that saw the rival join can make a process yield. |

**What can't be cured.** If two starts are closer than a post is slow, no message shows which was the first. We
had hoped to need no wall clock at all, but seed 15057 (starts 170 ms apart, a congested link) failed with true clocks,
which the first version got right. So wall clocks decide between starts less than half a second apart, by the ages
as they arrive. The judge lets the older win if the starts are within 1 s and the clocks have them the wrong way round,
and goes on checking the run.

## What a second reader found

Storms seldom have three processes of one rank, or two that have not joined. `--weather feud` has little else, and
15 of its first 16,000 seeds failed, and 5 of 60,000 while those were cured. No seed gave a wrong answer. A seed replays only on the code that had the bug.

| found by | what showed | cause | cure |
|---|---|---|---|
| feud, 8 seeds | Both processes stopped | A rank 0 woke and finished a founding that all had left. It took itself for a member of an earlier epoch than the older process's, which had passed it for its silence. | A process counts an epoch as its own once it has begun it, not stored it. |
| feud, 4 seeds | The newest stopped | An answer for a predecessor at the same address quoted that one's age, which passed for a long wait. | The answer says whose age it quotes. |
| feud 6991 | No founding ended | A rank woke to two roll calls by different parents. It objected to the later, then to the earlier, and forgot the first objection. | It keeps the latest roll call, and answers it if the objection lapses. |
| feud 20742 | Every round failed for ever | One last probe of a stopping process, under a greater name, took the channels of the member. No roll call followed, so nobody knew. | A rank whose channel stays jammed for 2 s takes a new name itself. |
| feud 18488 | The newest stopped | A roll call's ages stood still until its charter came. | They age. |
| reading | The older could win from seconds away | Starts looked close if the older one's own post had been slow. | Wall clocks decide only on a proof that the starts are within 1 s. |
| reading | A healthy job failed a round | A leftover of an earlier start, whose clocks were ahead, announced its cards, and every rank took a new name. Each such post cost two answers a rank. | The other cards of a refused process are ignored. |
| reading | The older won | Ages began after the store was opened, which a lock or a disk can hold up. | They begin before. |
| renames forced at random | `close` never ended | A rank that took a new name as the job closed had no channel left that could fall silent. | It names rank 0 as unreachable until the roll is called. |
| the same | A block that had a copy opened as *lost* | A new name in the middle of a fetch dropped some of its records, and the rest passed for a damaged copy. | The holder is asked again. |
| reading | **A read could give other cells' values** | Every process numbered its questions from 1. A holder that could not load a block for a while answered a dead process's question to its successor. Only a unit test has shown it. | Numbers start at a place of the incarnation's own, as those of fetches did. |

Four seeds were the judge's. It failed a run if the older of two close starts won after the newer had joined, which
promise 11 allows; it even took the loser's writes for the rank's. But it also let the older win when the wall clocks were in the right order, and let a
member come back after its twin had replaced it. All three are corrected.

**Tried for the jam, on paper.** The member could be told to take a greater name, by a frame addressed to one. But every
older process gets such frames, and an older rank 0 that renamed itself would jam its successor.

**Left.** A rank knows an age short by the time that the roll call took to reach it. If that was seconds, a start within
those seconds looks the older one, and stops unless the member answers it. No seed has shown it; promise 11 states it.
Names are on no disk, either. In feud 58643 all other ranks restarted while the member was paused, and an older process
with an empty disk took its place. That was one disk too many, and the job stopped with *log lost*. The guarantees count
such a process as an old disk, but the judge does not. Nor does it always allow that replaced voters, who are a majority,
fail a round whose number the job then commits (feud 4306 at 46f28e8). So about 1 feud in 30,000 fails on a stated limit.

**60,000 more feuds** had two that never founded an epoch. In 51702 a seed warned the dead member of a leftover's greater name,
and not the living holder of the seat. 50805 was the simulator's: a connection whose reset was lost in a cut kept its buffer
full for ever, where TCP would write again. After both cures, `--seeds 60000 --weather feud` fails only seed 4306.

**Feud 4306, step by step** (`--replay 4306 --weather feud` at 46f28e8; since then the seed runs otherwise, and passes). Three ranks, all voters.

1. Ranks 0 and 1 share a host, which is cut off from rank 2 and the seed. They are a majority, and fail round after round, as they must.
2. Both are started again on empty disks, while they still run. That is one disk too many for the log. But rank 2 has voted yes in nothing
   since round 17, so nothing later has committed, and the job goes on by its word from round 18.
3. Now two logs give out the same numbers. The old one fails 18 to 56, and can commit nothing. The job commits its own 36 and 37.

The judge forgets what replaced processes heard from the first number on that the job contradicts. It did so at round 27. But it looks at each
ledger's last few rounds again, and so noted the old 37 once more, and then met the job's. So it excuses this limit or not by the order of events.

Can the system avoid it? The old two can't tell their plight from the death of rank 2, where they must refuse each retry. The new three
can't tell theirs from the death of the old two with their disks, after any number of failures.

| way out | price |
|---|---|
| Stop with *log lost* instead of going on by a witness | A job ends that has lost no commit. A bare job must go on anyway. |
| Go on from a far greater round number | The next call is no longer the round after the failed one (promise 6), which callers count on. |
| Let a majority fail only so many rounds without hearing from all | Retries would hang while a rank is dead. And the job would still have to skip that many. |

Each breaks a promise within the tolerance, or ends a job, to tidy what a replaced process hears beyond it. None was built.

**The feuds were run again at 3d72a56**, and 3 of 60,000 failed. In 53070 and 53428 the only other rank restarted while the member was paused or dead,
and an older process that had never joined got in: the limit of 58643 above. A disk would have to hold each member's start by its own wall clock.
Seed 28333 was a new hang: a founding sealed some ranks just as the others heard that the job had closed, and each half waited for the other.

**And at ecc6323**, 3 of 60,000 others failed. Any change to the library deals the seeds afresh.

| seed | what showed | cause | cure |
|---|---|---|---|
| 40920 | Every round failed for ever | The jam of 20742, by a dead process that only one rank had heard from. That rank only sent to the member, so it dropped no frame, and never noticed. | A rank that is probed under a greater name than its own answers with a bare acknowledgement. The prober drops it, and so finds the jam. |
| 19761 | A replaced majority had failed a number that the job committed | As 4306. | None. |
| 32686 | The newest stopped | Its predecessor had stored an epoch by news that made it look 3.5 s younger, and was dead when asked. This is the first seed to show the limit under **Left**. | None. |

**At fd57544, 9 of 60,000 failed**, none with a wrong value. Two were as 4306 (34224, 55094), and one as 58643 (57608). In 58371 a rank with 23 wards took 40 s to
fetch 192 blocks, since it syncs each before it asks for the next, and the run ran out of time. Five were as 32686 (24233, 30297, 40476, 53335, 56108), which no
feud had shown before the handover. A rival now counts as joined from the promise on, even if it never begins the epoch. We suspect that, and have not shown it.

Posts do not grow with the square of the ranks: five runs of `--weather feud --ranks 2048` sent 13,500 to 28,300 in all,
the start included, by a count added for the purpose. A sixth was still committing rounds when it was stopped.

Real processes now cover wrong clocks too (`tests/end_to_end/succession.rs`). The test program defines `clock_gettime`
itself, so nothing needs installing. The links took a rename after joining without a change.
