# Repairs, formats and damaged files

**The decisions.** A rank has not caught up until every block that it should hold is on its disk; it tries again without
limit, and rounds fail as *disk* meanwhile. Every file begins with a magic, a version and a checksum of both, and a store
with any other intact header is refused untouched. A damaged file is renamed, and deleted only when all ranks are whole again.

## A failed repair was taken as done

Three rounds commit on two hosts. Host 1 restarts on empty disks that are nearly full, gets room again, and one more round commits.
Then host 0 loses its disks, and the three rounds are *lost*. `Repair::sealed` ignored the disk's answer, on purpose: its comment said
that the job goes on with one copy fewer. Nothing ever made that copy, and promise 9 had no such exception.

| when the disk refuses a fetched block | |
|---|---|
| join, and repair in the background | `join` would return without the blocks, against promise 9. A fetch during a round has no share of the memory bound. |
| don't join, and let the others wait | Keeps 9, but a full disk is promised to fail rounds, not to hang them. |
| **don't join, fetch again every 0.5 s, and fail a round that others have called as *disk*** | Keeps both. Each refusal fails at most one round, so callers don't spin. |
| the same, but hold the records and only write them again | Saves traffic while rounds fail anyway. It needs a second path, and holds blocks for hours. |

While a rank lacks a block, it warns (when that begins, when the cause changes, and each minute), and `status` lists it.

**Others of its kind**, found by reading each path on which a block is given up:

- A copy that a read found damaged was removed, and not fetched again until the next restart of any rank. Now it is, between two rounds.
- If there was no memory to assemble a stored block, it counted as damaged and was **deleted**. If it was a fetched one, its holder
  counted as not having it. Both are now tried again.

**Why no check caught it.** The simulator's judge had been told the same as the code: a failed seal of a kept block "spoiled" it, and a
spoiled block was excused from the count of copies. The excuse came from the implementation, not from the promise. And every restart
mended the disk, so the scene was rare. Now nothing excuses a failed seal, a rank's disk is looked at as it joins, and ranks restart on full
disks. `a_failed_repair_that_is_taken_as_done_is_caught` plants the old behaviour, and finds it. The outside check filled disks and emptied
disks, but never the same disk, and after a restart it let the kept rounds expire before it took the other copy.

## A store of another format was wiped

No file had a version, so whatever did not parse was damaged: blocks were deleted, and the state was overwritten. An upgrade would have done
that on every rank at once, and begun a new job.

| | |
|---|---|
| refuse whatever has no known magic and version | One flipped bit in a header would keep a rank from restarting. Promise 9 says "with any disk". |
| **a checksum over the magic and the version** | An intact header that is unknown is refused, and a broken one is damage. A version edited by hand, without the checksum, counts as damage. |
| read the unversioned 0.1.0 | It was never published, and a reader would have to outlive each change to the pieces' encoding. |
| **know 0.1.0 by its first checksums, and refuse it** | Six lines. |

All files are looked at before any is written, whatever their names. `crates/coscatter/tests/stores` has a small job's stores in each format.
The present one must resume with the right values, so an encoding that changes without its version fails a test. The others must be refused.

**Why no check caught it.** Every test read stores that the same build had written. The tests of damage asserted that the file was gone:
they held the wiping as the right behaviour.

## When a damaged file may go

| | |
|---|---|
| when the same block is sealed again | The damage may be in the block's id, and the state has none. |
| never | A kill in a round leaves unfinished blocks, which look like files that were cut short. The disk would not stay flat. |
| at the next commit | On a nearly full disk those files could keep that round from committing. |
| when the rank holds all that it should | Built first. But a copy stays where an earlier placement put it, and such a one was deleted though its owner had lost the block. |
| **when every rank holds all that it should, and this one has saved its state** | One rule for all files, whosever they were. It takes a census in each epoch (`results/census.rs`): one message up each edge of the tree, and one down. No round waits for it. |

They stay for good, as `orphaned-*`, if any rank's kept block is on no disk, or if the rank has no state and the job no commit. That second case
is a new job begun on stores that are all damaged. Without a state the files get that name at once, or a crash just after the new job's
first save would let its next process delete them.

## From outside

`cargo xtask chaos --seconds 25 --testbeds 3 --seed 12000000`, and each scene alone with `--only` on the code before these fixes:

| scene | before | after |
|---|---|---|
| a repair meets a full disk | 2 of 2 jobs fail, with 284 and 9 violations of promise 13 (*lost*) | 20 times, clean |
| stores of a later version | the stores are wiped, and a new job begins | 67 stores, none changed |
| damaged files wait for good copies | 0 of 19 files left | 341 of 341 |

The first draft filled a real ext4, which found megabytes more a moment later: ranks stored all 16 blocks, and were accused of joining
without them. Now the FUSE layer counts the room. The third scene found that a damaged record of the job's name was overwritten in place.

## Left

- Damage is found at a start or a load. Nothing reads the kept blocks in between.
- One lost block keeps the damaged files of all ranks, unfinished blocks included, since none can be told from it.
- Damaged files take room that their replacements may need. The rank then waits and warns, until the user frees some.
- `close` is a round, so it too fails as *disk* while a repair is refused.
- The new fault deals the simulator's seeds afresh, and two then failed, alike on the code before these fixes. In seed 1102 a restarted
  rank 0 founded an epoch with a replaced process. In `--weather blight` seed 3096, four of five voters' disks were failing and the fifth
  was lost, and the job stopped as *log lost*. The guarantees allow that, and the judge does not.
  Both are now [cured in the system](fencing.md#three-more-faults-of-the-system).
