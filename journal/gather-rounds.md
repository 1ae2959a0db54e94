# A round that commits and stores nothing

**A gather goes through the same two-phase commit as a scatter, and the ledger holds gathers as runs of round numbers.**
Where it can no longer tell an old gather from an old failure, it says *expired*.

| how the ledger holds a gather | its size | what a rank hears of one that committed |
|---|---|---|
| not at all | no change | *failed*: any round that is not kept was taken for a failure |
| as a kept record | no change | the truth, but `COSCATTER_KEEP` gathers expire every result |
| only the last one | one number | the truth for that one. An older one and a forgotten failure look alike, so both expire at the next gather |
| a bit for each round since the oldest kept scatter | no bound | the truth |
| **runs of consecutive gathers, at most keep + 25** | about 15 bytes a run | the truth, or *expired* after 24 or so interruptions by failures |

The first four were ruled out on paper. Each entry of the log is a whole ledger, so its size is paid in every round.

## Why it is agreed at all

A rank that has all its values could simply return. But it must go on answering until the others have theirs, so it needs
a barrier anyway, and a barrier whose end is agreed is the commit. Without it, one rank would take its next step while another
retried this one, with blocks of different steps. The price is a write to the voters' logs.

There is no conservation check. A scatter's merger cannot know what it lacks, but an asker does.

## What a gather lacks, and what stands in for it

- **A block that proves whose round it was.** A replaced process can hear that its open round committed, with its successor's call. For a
  scatter it has no block of that epoch, and stops as *superseded*. For a gather the run names its epoch, and the process must have voted in that one.
- **A label.** A block's label repeats what its writer had heard, which shows up old disks. The model check therefore has rounds that write none
  (`cargo xtask model gathers`: 17 cases, of up to 2.6 million states). Its findings are those of scatters. One path is no longer reached,
  in which a veto is known only from a label.
- **A last use of the input.** An owner that has voted yes must still answer. If its caller gives up then, it drops the arrays and leaves its yes
  standing. Should a request still come, it votes no after all. That is a true veto, since the asker cannot have voted.

## The stores' format

The runs are a third variant of what was an `Option` in the ledger's encoding. A job that never gathers writes the bytes that it did,
and existing stores are read as they are. Raising the version would have refused them all.

## What the simulator found

`cargo xtask sim --gathers` makes 50, 75 or 95% of the rounds gathers. Each call draws a new block, and the judge compares every value with the blocks
of that call. Of the first 1,500 seeds 54 failed, for two reasons.

- **Rank 0 voted yes before it had compared the calls.** A scatter cannot end before the survey, and we had assumed that of any exchange. But a small gather
  that asks only ranks that have called can. When bad input was then reported, rank 0 could not veto a round that it had voted for, and the fault became *inconsistent*. Its yes now waits for the survey.
- **A full disk failed no round**, which the check of the time bounds demanded. That is right while a job only gathers, and the check now excuses just that.

About 20,000 more seeds, of every weather and size, showed two things.

- **A panic, once.** A replaced process woke with garbage in its own pool. The sort of a coarse partition keeps an entry within that partition, but a partition
  can reach beyond a short block, and the asker subtracted. It now refuses such an entry. Three tries to provoke this outside the simulator failed, so its test hands the asker the entry directly.
- **Too many messages under a tiny budget, which is not fixed.** `--gathers --many-buckets --replay 2003` was stopped as *spinning*, until [the limit was mended](bug-fault-tests-that-were-wrong.md). Its 40 ranks have 128 KiB each, a 64th of the least that a job may have,
  so an asker's window is a few hundred slots and most messages are under 100 bytes. Its gathers do commit, but at more steps than the two for each value that the simulator allows. No legal budget showed it.

With the retraction of a yes taken out, 15 of the first 960 seeds fail, so that path is reached.

## Dead disks under a gather

The outside check found that a gather waited until most voters' disks were mended, where a scatter fails as *disk*. A scatter tries every disk before it votes, by storing its
block. A gather's first write was the commit itself, which can't be taken back. The simulator missed it, since its judge lets a round wait whose commit is being written as the disks die.

| option | verdict |
|---|---|
| **A voter saves its state before it says yes to a gather** | Built. A stored gather takes one more sync. |
| The same, by the save that follows [unsaved vetoes](dead-disks.md) | Tried first. That save waits until the vetoes are saved, so the first gather failed and its retry waited. |
| The same, while the exchange runs | Not built. It would hide that sync, but leave the whole exchange's time for a disk to die in. |
| Commit gathers without the log | No: a restart could give the number to another call. |
