# A copy becomes a job only by `restore`

**Decision.** A copied store gives its blocks and its evidence, but counts as a lost voter. If too few voters remain, the job stops and names
`coscatter store restore FOLDER --as NAME`. That puts the stores on a *timeline*, a digest of the name, and no recovery mixes two timelines.

| option | hung originals | a tested backup | verdict |
|---|---|---|---|
| Look for the old process in `/proc`, and else ask for `COSCATTER_FENCED`, [as before](bug-copied-voter-stores.md). | split an outcome if the word was false, or the backup was from before a close | told from the job by [notes of copies](bug-tested-backup.md), with five patches | removed |
| Drop the notes, and keep the setting. | the same | split an outcome in the scenes of `moves.rs` | tried in a prototype |
| `restore` gives a new history id, a digest of the old one and the name. | another job | another history | not built: see below |
| **`restore` gives a timeline, a digest of the name alone, kept beside the history.** | **another job** | **refused by name** | **chosen** |

PostgreSQL starts a timeline at a restore, and etcd a new cluster id.

## Why not a new history id

The design asked for one. Reading the code gave three reasons against.

- The history is in the label of every block, and a rank that fetches a block takes its label along. So labels of the old history would turn up in stores that were never
  restored, and pass for commits of another run. Rewriting them would make a restore cost as much as a copy.
- Descent goes by epoch ids, which a restore must keep, since they name the blocks. A dozen comparisons would each have needed the history too.
- A digest of the *old* id cannot be repeated or mended. If one machine is restored under a wrong name, or twice, no later name brings it back to the others.

So the timeline is one field of the saved state, and one check at the start of a recovery. A new store takes the job's with its first promise, and one that
has lost its state has none. Any mix is mended by one more restore of all stores. The price is that one name means one job: two copies that are restored under the same
name are snapshots of each other, and [the term](commit-dropped-only-on-proof.md) guards their commits. A copy of a store that has the name already is refused it.

## What is a copy

The state records its folder's inode, birth time, device and path, and the machine's name and boot (`Fence::between`). Nothing outside the folder is looked at.

| the folder has | it is |
|---|---|
| another inode or birth time | a copy |
| another device and another path under the same kernel | a copy: a snapshot that is mounted beside its original |
| the same device under the same kernel, or the same machine's name | the original, perhaps renamed or mounted again |
| none of these | moved: trusted at a start of all ranks, as before |

A closed job needs the command too. Its copy has the bytes of a backup from before any number of later runs, and that was one of the ways to a split outcome.
A file system that renumbers its inodes needs it after each change. Trusting the path there was considered, and would take two containers that bind a store and its copy at one path for one.

## What stayed of the notes

Deleting them all broke three scenes, for snapshots that had been started on another machine and never restored.

| scene | what holds it now |
|---|---|
| Most voters come back on such snapshots while their old processes hang. | A later epoch excuses a voter only if it took over every commit that was heard. |
| One host comes back on them in a running job. | An epoch gives way if most of its voters run in another and missed its recovery. Half are enough if all its stores had moved. |
| One with a commit of its own must not oust a live rank. | A store keeps the one epoch in which it last moved, where it kept up to 65. |

The second rule first asked only that most voters run in another epoch. The scenes and 6,000 seeds passed, and the model failed five cases: a recovery that is cut short
leaves just that picture, and the rank that had its commit stopped as *forked*. So an epoch with a commit that the running ranks have yet to hear never gives way.

With no rank running, such a host now stops the job as *log lost* until it has empty stores. The notes had let it go on.

## The command

It makes one ordinary save in each store, through the same takeover as a rank, and reads no block. So it is atomic for each store, needs no more room than a start,
and reads earlier formats as a start does. It first tries every store, so that a running rank or a used name changes none. It follows no symbolic link that it was not
given, since in a copy that leads to the original. It does not search deeper than the launcher's own folders, or `restore .` would put an original and its copy on one timeline.

## Checks

- Every scene of a tested backup runs in three ways: on a restored copy, on a snapshot elsewhere, and on a snapshot in place.
- `cargo xtask sim --moves` has restarts come back on copies, and restores the job whenever it stops for that. Copies excuse no loss there.
  2,500 seeds each of *disaster* and *storm* gave no wrong answer. One stopped as *may have closed*, rightly: the judge had not counted copies with the lost disks.
- A restore of each release's crashed job is killed at each of its syncs, repeated, and read back.
- The outside check moves a job to copies under load, from seed 19000000.
