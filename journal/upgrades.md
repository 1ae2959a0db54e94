# Upgrades: old stores are read, and never converted

**A saved state and a block's label pass through a chain of frozen formats whenever they are read.** No file is converted. The first write
switches the state to the present format, and old blocks go as their rounds expire.

| option | room that it needs | a kill halfway | a join that is refused | |
|---|---|---|---|---|
| refuse other formats | none | - | unchanged | What 152685a9 did. The user's results were of no use to any later version. |
| a command that converts a store | a second store | run it again | unchanged | Every user must learn of it, and run it on every machine. |
| at the join: new files, then the state | a block, or all of them | files of two formats, which must then be read anyway | changed, unless all is put off until the first write | The first design. A script converted format 4 to 5 in this way. |
| **upgrade on reading** | none | there is no halfway | unchanged | Chosen. |

Only the last was built in the library, and nothing was timed.

## The problem

Four formats had been released: one without headers (6707c7e), 2 (4922cfc), 4 (c5f75ab) and 5 (152685a9). Each release refused the stores of
the one before, and the tests held that as right. A job that had run for days on c5f75ab could not go on with the version that mended its bugs.

## Why not convert

A store with a history is only read until every rank has accepted the job, so that a wrong name or size changes nothing. But the recovery that
decides this needs the state and the labels. So a converting design must upgrade those in memory first, and then also rewrite the files: it is
this design, and more. What it would gain is that the running code meets one format only. That costs little here: `slot.rs` and `block.rs` ask
which release wrote a file, and everything above them sees format 6. So do a look at a neighbour's store, and a block that is sent to another rank.

The price is that the framing of records and the encoding of pieces can never change without a reader for the old ones. A converter would need that reader too.

## What differed

Found by comparing every type that derives `Serialize` at the four commits, and then the code that gives the fields their meaning.

| step | bytes | meaning |
|---|---|---|
| no headers to 2 | headers, the file `job`, and a last record with the first index | Results counted from 0, but Fortran's module subtracted 1 itself. |
| 2 to 4 | the number of unsaved rounds | Format 2 took *any* last vetoes for perhaps unsaved. So the step counts them, where 0 would stop a job that had crashed on failing disks. |
| 4 to 5 | a list of closes, ancestors, the last commit given, the lock and its writer, sync marks | Format 4 stored a complex sum like a real one of twice the components. |
| 5 to 6 | a subarray in each label, the number of ranks in each record, a place for a checkpoint | |

Layouts' digests, the encoding of pieces and the choice of partners never changed, and enums only grew at their ends. So those are not frozen, and tests hold them still.

- **The first index** was the one silent wrong answer. An appended 0 looks right and passes every test in Rust, but a Fortran program would read each
  cell's neighbour. With 1, C would. So the appended record is empty, which says "not recorded", and Fortran opens with a default of its own.
- **Complex sums.** Format 5 inverts the layout's digest for them, so an unmarked one could not be opened as complex. To accept every unmarked
  digest would let a real sum of today open as complex. So the step gives format 4's sums of floats with even components a third digest, which opens as either.
- **Ancestors.** The script left them empty. But a later epoch has inherited a commit only if it lists that commit's epoch. The step lists the
  epochs whose commits are kept, which is all that can be proved. An epoch without a commit stays unknown, so the blocks of its one unfinished round are left to
  the user as `orphaned-*`, with a warning. That happened in 2 of 24 runs from 6707c7e.
- **The last commit given** stays empty for format 4. The last one heard would be a fair guess, but an old disk whose commit has expired
  would then stop the job as forked, for want of ancestors.
- **Saved claims are dropped.** They keep out older processes of a rank, and no process of an earlier release can talk to this one. That also frees the
  claim's type to change. Where the store was, and whether it was a copy, are kept.
- **Spare files** begin with their own release's header. Compared with today's, they would have been set aside as damaged.
- **Sync marks** came with format 5. Older blocks are written once more at the first write, by the code that does so after a crash, and keep their format.

## Wrong guesses

- That the call which syncs a state at its opening "changes no byte". It wrote back the slot as it had encoded it anew, which would have switched the format
  under a join that was then refused. It now writes the bytes that it read.
- That writing both slots again is harmless. It begins with the newest, which was safe while the bytes stayed the same. Across formats a torn write could
  spoil the only slot with the last save, so the spare now goes first. Kills tear no write, and the copied fixtures had a mode that gave them a new file: it was found by reading.
  Since then, [every upgrade makes a new file](bug-unfenced-writers.md#processes-of-earlier-releases).
- That format 4's `heard` is as new as its log. In the fixture it lags, so ancestors are taken from both.

## Format 6

A label has the array's shape and order and the block's box, and keeps them when its block is fetched or stored again from memory. An upgraded label has none.
The checkpoint's place is an enum of one variant. An `Option` of a guessed struct would take the same byte, but a version that knows nothing of
checkpoints would accept a store that has one, and delete its blocks. An unknown variant is refused.

## How it was checked

The small fixtures in `crates/coscatter/tests/stores` are closed jobs of one epoch, which show none of the traps. Those of formats 2, 4 and 5 are
the very trees that their releases tested, and 6707c7e resumed the one without headers. For `stores/crashed` each release was built, and ran `writer.rs` there.

```sh
cargo test -p coscatter --test end_to_end -- formats:: upgrades::
```

These resume each with a kill at every sync of one rank, on a full tmpfs, and with one store old, empty or damaged beside upgraded ones.
Five flaws were planted at once (no third digest, no closes, a first index of 0, the slot encoded anew, a rewritten label without its box), and the five tests for them failed.
Empty ancestors, planted with them, failed none of these: only a unit test holds that.

A script, which was not kept, ran the same program on the four real builds. It killed them at random moments up to three times in a row, and then had `strace` kill this
version at a random write, rename, removal or sync. The next start had to give the old build's values, and from format 2 on the last round that the old build found on a copy.

| | runs for each release | right |
|---|--:|--:|
| 7 ranks on 3 hosts, 3,000 cells | 24 | all 96 |
| the same, once each start had its own state file | 32 | all 128 |
| the same, once copies needed `restore` | 16 | all 64 |
| 4 ranks on 3 hosts, 2 million cells, 44 to 57 MB of blocks | 2 | all 8 |

Afterwards 4922cfc, c5f75ab and 152685a9 refused the stores. 6707c7e deletes what it cannot read, which no later format can prevent.

## Seen, and not mended

If both files of a block are deleted at once in a running job, its copy can stay missing. Once the rank also stayed *catching up* until its deadline. It was not tried at 152685a9, and has no test.
