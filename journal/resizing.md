# Taking in the stores of other ranks

**Decision.** A store that no rank has counts as one more rank in the recovery, its blocks are linked into its holder's store with the promise, and its state stays behind.
Old blocks fall to `owner % size`. `open` cuts a block anew on the caller's thread. [resize-model](resize-model.md) has the rule that makes it safe.

| question | chosen | not chosen, and why |
|---|---|---|
| How does the rule see stores without ranks? | Each gets a number beyond the job's size, and voters are renamed by whoever has their store. The rule for restarts then runs unchanged, with forks, copies and timelines. | Keying the recovery state by store: it would touch every rule that the large model checks. A rule of its own: it would miss those cases. |
| Who takes which store? | Rank 0 deals them, after a step that only looks. | Whoever gets the lock: where a shared file system locks for each machine apart, every host would verify every store. |
| When do blocks move? | By hard links, before any store has the epoch. | After the epoch has begun: a holder that restarts then is taken in by a handover, which annexes nothing. |
| What is left of the store? | Its state, 128 KiB. | Nothing: a fenced process makes a deleted state file anew, and would vote again. |
| Who holds an old block? | `owner % size` and its partner, by the ordinary repair. Where it lay counts as an extra replica. | A list of holders in the epoch: no bytes would move, but spares, repair and reads would each need a second way. |
| Who cuts a block for `open`? | The reader, from stored records. | The holder, by a new message: fewer bytes when boxes cross, as from slabs to other slabs, but a second decoder in the engine. |
| The old layout of an upgraded grid | `open` with it, once. | A new call, in four languages, for one release's stores. |

## Wrong guesses

- **One record at a time, as for a checkpoint.** A sparse block has thousands of tiny pieces, and the store scans up to 128 KiB to find each. With 300,000 values in 2^60 cells, `open` met a deadline of 60 s.
  With batches of 128 KiB the whole test of three jobs takes 14 s (busy machine, debug build).
- **A voter that was left out can come back like any old disk.** It may have logged a commit that was never decided. A restart drops that if most of the old voters have the new epoch, but after several resizes
  those are scattered. Seed 281 of the simulator stopped as *disputed*, with all six machines. A resize that holds the locks of most voters now records that nothing else was decided, as a handover does.
- **Only rank 0 need judge the size.** A rank that is started alone on the wrong store then waited for the join's timeout. It is refused at once again, unless its store has no blocks, as one that was annexed.
- **The order of a rank's saves does not matter.** It does not for safety. But a new folder that got its links before its first save, and was then left, had blocks and no state, and no start ever annexed it (seed 19).
- **A folder of another size beside a new job is no concern of it.** After the first host is lost, no rank has its old folder. With `resize` forgotten, or the old ranks hanging on their locks, the job began from nothing without a word, and later starts resumed that. An outside check found it. Such a start now stops.
