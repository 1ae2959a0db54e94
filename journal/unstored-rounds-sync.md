# Rounds that store nothing still wait for the disk

**Decision.** Rounds that store nothing keep their syncs. Without the log's, [no recovery of any design](#no-recovery-can-do-without) keeps both promises 4 and 5, and each of the other two holds a promise of its own.
A program that makes many such rounds puts them in a [step](steps.md), which pays once.

| option | syncs of an allreduce on 6 ranks | of them in a row | what it costs |
|---|--:|--:|---|
| **As it is** | 16, measured | 3 | |
| Voters acknowledge such a commit unsaved, and nothing else is saved for it | 0 | 0 | The model check loses that commit, and finds a stop with all disks sound. |
| The same, but written without a sync | 0 | 0 | The same after a power loss. It only helps against kills. |
| Each rank saves its yes, and nobody the commit | 6 | 1 | The same, once a disk is lost too. |
| Ranks do not save such a commit before they report it | 10 | 2 | Beyond the tolerated losses of disks, it can be forgotten unnoticed. Not built. |
| Voters also do not try their disks before they vote | 5 | 1 | If most voters' disks fail, the round waits instead of failing as *disk*. Not built. |
| A stored round first has the voters save what is unsaved | 0, and 5 more for the next stored round | 0 | Such a commit can be reported as failed when most voters lose power. See below. |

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

## No recovery can do without

The stop above could be mended, and round numbers could be leased ahead on the disk. The lost commit cannot. Take two runs, in which rank 0 has voted yes and then the other two lose power:

- In one, they had voted, logged the commit and told their callers.
- In the other, one of them had never made the call.

The disks and the survivor are the same in both. To fail the round breaks promise 4 in the first, and to commit it breaks promise 5 in the second. A third answer, *unknown*, breaks promise 7.
`cargo xtask model gathers` looks for such pairs of runs, on three ranks (`unsaved.rs`):

| synced in the round | ranks without power | a disk is lost too | two runs that need different answers |
|---|--:|---|---|
| the log, as today | 3 | yes | none |
| nothing | 1 | yes | none |
| nothing | 2 | no | **found** |
| every yes | 3 | no | none |
| every yes | 3 | yes | **found** |

An unstored scatter is a scatter, of which promise 4 says that it commits everywhere or is reported failed everywhere. So the sync stays.

## What is left to try

- The first sync could begin when the round is called, and so be hidden in a step. But a disk that fails later in a long step would then make it wait, where the reference says *disk*.
- Promise 4 could exempt rounds that store nothing when most voters lose power. That is for users to ask for. Labels must then name no unsaved commit, a recovery must not use
  such rounds' numbers again, and a hung process needs another way than a save to learn that it has been replaced.
