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
   [Later](fencing.md#three-more-faults-of-the-system) that became any run of such failures, if they were [announced as unsaved](#unsaved-vetoes-or-old-disks).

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

## Unsaved vetoes, or old disks?

**Decision.** Each outcome is announced with the last round that most voters are known to have saved. A founding excuses a log for lacking
vetoes after that round, and for no others. No rank votes yes until it has heard that all is saved, and has that on its disk. So no commit follows a veto that can be excused.

Two histories left the same evidence: logs that end some vetoes before what a survivor has heard, and a survivor that has voted yes in the next round.
In *blight 3096* four of five disks failed, and the fifth was lost: nothing can have committed. In *old disks after vetoes* sound disks saved the vetoes and a commit,
and were then rolled back. [A review](changed-tests.md#where-the-system-does-worse-than-at-6707c7e) found that curing the first had made the second silent.

A third history, *old disks after mending*, was silent for longer: most disks fail, vetoes go unsaved, the disks are mended, a round commits that no survivor
hears of, and most disks are rolled back to before their mending.

| a log may lack | blight 3096 | old disks after vetoes | after mending | cost |
|---|---|---|---|---|
| one veto (6707c7e) | stops, needlessly | stops, unless there was only one | the same | |
| any run of vetoes (d33e8b4) | goes on | **loses the commit** | **loses it** | |
| those that the next entry calls unsaved (not built) | goes on | stops, unless there was only one | **loses it** | The word comes a round late. |
| those that any voter acknowledged unsaved (not built) | goes on | stops, unless some disk was failing | **loses it** | One failing disk of five blinds it. |
| those that most voters are not known to have saved | goes on | stops, also after one | **loses it** | Three numbers in a log message, one in a ledger, and a new version of the store. |
| the same, and the first round after mending fails (not built) | goes on | stops | stops | A retry on sound disks must commit. |
| the same, and no rank votes yes until it hears that all is saved | goes on | stops | stops if a rank survives, and **loses it** if all restart | A second announcement after unsaved vetoes. |
| **the same, and it saves what it has heard first** | goes on | stops | stops, also after one veto | One more save on each rank, in that round alone. |

Each log message says where its sender's disk stands, and the leader takes the majority's round within its own term (`commit/saves.rs`). An acknowledgement
follows its save, so with sound disks the count is there when the round is decided, and no message is added. The number is part of what a rank has heard, so it is on
the labels of blocks too, and still tells when the survivor has restarted as well.

**The count may lag, but must not lead.** If it lags, a veto is excused as before. If it led, intact disks would be taken for old. If most voters did save a round, any
sealed voters that meet every majority include one of them, so only an old disk can lack it. The model gives ranks the greatest count that is true, and must find no *Stop* in
*failing* and *mended*. With the flaw `SaidSaved` it finds one. It does not run the leader's counting: unit tests and the simulator do.

**The yes waits, since nothing at the founding can tell.** After mending, the evidence was exactly that of blight 3096: the old disks held all that anybody
knew to be saved. To hold back only the leader's commit would need a second wave of answers up the tree, and the votes are that wave already. A rank still runs
the round and stores its blocks, because that is how a failing disk is found and vetoes it. Only its yes is withheld (`may_vote_yes`). When the count
rises, the voters announce the same ledger again along the tree. Blight 3096's survivor has then cast no yes, so it can vouch that nothing committed.

**The labels were the trap.** A block is labelled before the second announcement comes, so a rank that restarted told of unsaved vetoes again, and the commit was lost as before.
Hence the save before the yes. The excuse itself must stay, for a job whose ranks all restart before any commit: without it, one lost disk stops that job.

**It is no new way to hang.** The count rises once most voters have saved the leader's log, which the commit would need anyway. Failed saves are tried again every 0.2 s,
and reported with the next heartbeat, 0.2 s later at most. The announcement needs the same tree as the votes. If a rank's own save fails, it vetoes the round as *disk*.
With sound disks nothing is added: in 36,000 commits of the scenarios mild, feud, partition and aftershock, no rank heard of an unsaved round. In 100 seeds of blight ranks did 1,116 times.

**Left.** If no rank survives and *every* disk is old or lost, what remains is a state that the job really was in, and it goes on from there.
And a `close` takes no votes, so old disks can still undo one that followed unsaved vetoes. That loses no commit.

The scenes of old disks in `scale/scenes/vetoes.rs` failed first, each with a commit that became *restarted*. The one after mending fails again without the save before the yes,
and the one of labels with 6707c7e's rule. Blight 3096's scene is unchanged. The model runs `may_vote_yes`, and must find nothing new. It cannot show the gain, since
old disks beyond the tolerance can lose a commit there in any case.
All of its 80 cases pass. So do new seeds, each range from 160,000,000: 6,000 of blight, 3,000 each of disaster and feud, and 2,000 of aftershock.
