# Rounds that store nothing still wait for the disk

**Decision.** For now a gather, an allreduce and an unstored scatter keep their syncs. Leaving out the log's alone lets a power loss stop a job that has lost no disk, against promise 13.
A design that might avoid that is given below. It has been neither checked nor built.

| option | syncs of an allreduce on 6 ranks | of them in a row | what it costs |
|---|--:|--:|---|
| **As it is** | 16, measured | 3 | |
| Voters acknowledge such a commit unsaved, and nothing else is saved for it | 0 | 0 | The model check loses that commit, and finds a stop with all disks sound. |
| The same, but written without a sync | 0 | 0 | The same after a power loss. It only helps against kills. |
| Ranks do not save such a commit before they report it | 10 | 2 | Beyond the tolerated losses of disks, it can be forgotten unnoticed. Not built. |
| Voters also do not try their disks before they vote | 5 | 1 | If most voters' disks fail, the round waits instead of failing as *disk*. Not built. |
| A stored round first has the voters save what is unsaved | 0, and 5 more for the next stored round | 0 | Such commits can be forgotten when most voters restart. Not checked. |

The other counts are calculated. The first is the difference between 100 and 300 allreduces on three pretend hosts, under `strace -f -e trace=fdatasync`.

## The three syncs

1. Each of the five voters saves its state before it votes (`Saver::Probe`). The round stores no block, so nothing else would show in time that its disk cannot take the commit.
2. Each voter saves the log's entry before it acknowledges it.
3. Each rank saves the commit before it tells its caller (`Saver::Given`). The model check lets that save come late or never, so no promise within the tolerance needs it.

## Why the second cannot just go

`cargo xtask model UnsavedGather --traces` gives this run, on three voters:

1. A gather is acknowledged unsaved, and decided.
2. A rank hears that, and stores its block of the next round, a scatter. The block's label says what the rank has heard.
3. The power fails. The label now knows of a commit that no voter's log has.
4. That is just how old disks show, so the recovery stops as *log lost*. Every earlier scatter and checkpoint is out of reach.

The same bounds without the flaw find nothing, in 5,050 states. Without step 2 the gather's commit is simply lost, and is then reported as failed, which the reference rules out too.

## What is left to try

Vetoes that failing disks acknowledge unsaved have the same shape. No rank votes yes until most voters have saved all that it has heard (`may_vote_yes`), and a recovery excuses logs for lacking only such vetoes.
The last option extends that to any run of rounds that store nothing. Three things must then be settled in the model first:

- No label and no saved state may name an unsaved commit, or the recovery must excuse it without excusing an old disk.
- A recovery fails one round beyond the newest saved log. After a run of unsaved commits it would use their numbers again, while a paused process may still know them.
- Where locks do not reach across machines, a save is what shows a hung process that it has been replaced. Rounds without one would not notice.
