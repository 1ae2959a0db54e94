# No named store, nothing stored

**Decision.** Ranks store only in a folder that the user or `coscatter run` has named. A job with a key of its own and no store is
refused, and any other is bare. `Config::durability` gets a third value, `Auto`. In the launcher's folder, a link gives the open
folder to one world of the launch.

| option for a job that names no store | result |
|---|---|
| A folder in `TMPDIR`, named after the key, with tombstones for closed jobs | The last release. Eight known issues, and a leak under `mpirun`. |
| The same, with more evidence in the tombstones | Not tried. A crash, a missed close and a backup leave the same bytes. |
| Always bare, with a warning | A job that resumed yesterday would start from nothing after its next crash. |
| Always refused | Breaks the README's first program under `mpirun`, which never could resume. |
| **Refused if it could have resumed, else bare** | Chosen. |

## The problem

A store in `TMPDIR` was found again by the job's key. So the next run with that key had to guess whether what it found was a crashed job, which
it must resume, or the store of a rank that was killed in a close, which it must not. [Tombstones](bug-12-closed-job-revived.md) made the guess better. Four
of the issues that were left resumed a closed job or set a backup aside, and four stopped a later run. Under `mpirun` the folder had a random
name instead, so each crash left stores that nothing would find or remove.

## Who is refused

A key of the user's is the sign that ranks can be started again, so such a job must choose. A key that comes from a launcher's job id or from a
communicator never served a later start, and a world of one without a key had no store.

**The cost:** under `srun` with no store, survivors could read a dead rank's cells from its copy. Now they can't. No such job could go on, since a restarted
rank was refused, and it was already warned that its results would not last. It is warned now that it is bare.

The check is at the join and not in `Config::from_env`, since a Rust program may assign the store in between.

## The stores that jobs already have

| option | result |
|---|---|
| A command, `coscatter store adopt` | A Python user has no `coscatter` command, and the work is one `mv`. |
| The join moves them once a store is named | Whoever names a new store to begin afresh would get the old history: the same guess again. |
| **The refusal lists them, and gives the `mv`** | Chosen. A rename leaves each folder an original, so it needs no restore. |

Tried with a killed two-rank job of 152685a9: it was refused, and resumed after the printed command. The three earlier releases use the same names.

## Telling that `Stored` was assigned

[The last attempt](bug-stored-world-of-one.md#what-no-fix-can-lift) showed that a plain field of two values cannot.

| type of the field | what stops compiling |
|---|---|
| `Option<Durability>` | Every assignment and every comparison. |
| **A third value, `Auto`** | Only a `match` with exactly two arms. |

`from_env` turns `Auto` into `Stored` if the environment names a store, so a program that asks `durability == Stored` under `coscatter run`, as
Tidewater does, reads what it did. The protocol keeps its own enum of two values, so nothing that is saved or sent changes.

## The launcher's folder

If all ranks crashed in a script's first case, its second resumed the first one's results, and gave a wrong sum. The last release did so too.

| option | result |
|---|---|
| A subfolder for each world's name and count | The first design. The name holds the arguments, so a job that is resumed with another `--steps` finds nothing. So does a program that skips its finished worlds, since it counts from 0, and so does a folder of the last release. Each needs a search for the open world, which is the old layout again. |
| The old layout, and refuse a second world in the open folder | One crashed case would fail all later ones of a sweep. |
| **The old layout, and a link for each launch that names the open folder's world** | Chosen. Another world gets a subfolder, unless it may mean the open one. |

The link is a symbolic one, since that is made whole or not at all, by one of many ranks, and needs no block on a full disk. Its target exists, so that tools which follow links can copy the folder.

Bare worlds no longer count their closes there, since [their ids](../docs/running.md#several-worlds-in-one-launch) keep them apart. That removed a thread that was started without Rust's runtime.

## Wrong guesses

- **That the check for one kind of store on all ranks could go.** With `--store` on one machine and the default on another, a close
  removes half of the results that the user believes kept. So `store_kind.rs` stays.
- **That ids make the launcher's list of earlier closes needless.** A world of one may use an id twice. If a purge has removed the links, only that list
  keeps its restarted script from taking the second world's results for the first's.
- **That a communicator's ranks can each check their own store.** Those that have one would wait out the join's timeout. `introduce` now fails on all.

## The launcher of c5f75ab

It takes a block of a later format for a damaged one, and [deletes its default store](bug-launcher-deletes-another-format.md) after a crash. A stored world now refuses that folder.
It knows such a launcher by an ancestor `supervise --temporary FOLDER` whose environment does not name the folder, as all later ones do.
Tried with the real launchers of 6707c7e, 4922cfc and c5f75ab. A rank in a container with its own process ids cannot see that ancestor.
A decoy file, which makes that launcher keep the folder, was the other option. It would have had to lie in every store for good.
