# Dead disks: failing a round that no log can record

**Problem.** A voter saves an entry before it acknowledges it. So when half of the voters could not write, nothing was decided,
and callers waited where they should have heard *disk*. That is not exotic: it is one dead disk of two hosts, and any job on one machine.

## What was tried and rejected first

| way | why not |
|---|---|
| Acknowledge *disk* failures unsaved. | Built once. After a restart of the whole job their numbers recur, and commit. |
| Acknowledge just one, since the next founding fails that number anyway. | The number is safe, but the founding gives it another fault, which breaks promise 4. The retry and `close` would still wait. |
| Let a rank that voted no tell its own caller. | True, but the log may later hold *restarted*, and that caller would miss it. |
| End the wait as *in doubt*, unasked. | Tried once. A program with no deadline does not expect it. |
| Stop the ranks. | Their committed rounds could not be read, and a disk that comes back could not save the job. |
| Save elsewhere. | When so many fail at once, it is usually one disk that all share. |

We concluded that no disk can record what was told, so the next start must be able to contradict it, and kept the wait.
**That was a wrong guess**, in two ways. It treated "half cannot write" like "none can". And it weighed a changed *reason*, seen
only across the death of every process that heard it, as heavily as a hang that every user of a dead disk meets.

## What was built

Three rules, each a pure function in `commit/evidence.rs`, so that the model check runs them.

1. **A voter acknowledges a *disk* failure unsaved** once two saves in a row have failed, and nothing else. Some rank voted no in that
   round, so no log anywhere holds a commit of it. Waiting for the second failure costs 0.2 s, and lets sound disks make the majority first.
   It holds for the other faults that are a rank's own no, such as bad input or a deadline. At first it did not, and the outside check found that
   one such round stopped the log again: setting a deadline was what made the job hang.
2. **The leader proposes a second *disk* failure only when some voter has saved the first.** Every log message carries the last
   position known to be on any disk. A founding fails one round beyond the newest saved log anyway, so the one unsaved number is never used again.
   With one sound voter, retries fail for ever. With none, the first round fails and the retry waits.
3. **A founding accepts a log that lacks just that failure**, if a survivor or a block's label has heard of it. Otherwise it would take the log for an old disk, and stop.
   [Later](fencing.md#three-more-faults-of-the-system) that became any run of such failures.

| not built | why not |
|---|---|
| Let every founding without a survivor skip 1,000 numbers, so that many failures can go unsaved. | Survivors of a lost majority would be given 1,000 failures in turn. |
| Call the founding's failure *forgotten* when an unsaved one cannot be excluded. | It never can be after a crash of the whole job, so the usual reason would be lost to hide a rare one. |
| Acknowledge `close` unsaved too. | It is no failure: a restart would contradict it. |

**What cannot be done.** If the disks die while a commit is being written, the write may or may not have taken. That round stays in doubt.

## The check can fail

`cargo xtask sim --weather blight` fails most or all disks, and crashes their ranks meanwhile. With the judge unchanged, 18 of 1,500 seeds failed, all for
the one expected cause: *disk* became *restarted* after every process had died. The judge now allows another reason for the last failure alone, only if no living rank has heard
the old one, and only if most voters' disks have failed. One seed of 8,000 then lost the only two disks that had saved a run of failures, beside two that were
failing, and used their numbers again. That is four bad disks of four; the guarantees now state it, and the judge allows it only with disks really lost. Each rule was taken out in turn, for `--seeds 2000`:

| without | seeds that fail | how |
|---|--:|---|
| "and nothing else" in rule 1 | 41 | rounds change their outcomes; intact disks stop as *log lost* |
| rule 2 | 56 | a failed round's number commits, as in [the first attempt](bugs-found.md#by-the-outside-check) |
| rule 3 | 1 | intact disks stop as *log lost* |

One seed of 10,000 still fails the judge (9188), on a stated limit of promise 11 that has nothing to do with disks. All other ranks restarted at once, and a woken
older process reached the new seed before its successor did. The guarantees had said that the successor must be silent; half a second between its posts was enough.
