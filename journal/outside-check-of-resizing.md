# An outside check of resizing, the new calls and the new data path

**Decision: judge the new features from outside, crossed with each other, at sizes beyond their thresholds.** That found two wrong answers and one silent
loss of a job's history, none of which the suite had caught. All three are fixed, and two later passes on main found nothing. The checker is a model that wrote none of the code.

| option | what it found |
|---|---|
| The earlier check: dense scatters on a fixed number of ranks, under faults | Nothing, in 463 scatters and 43 faults |
| Random calls, layouts and values, while the job is struck and resized | Findings 1, 2 and 4. None of them needed a fault |
| Starts as a careless user makes them | Finding 3 |
| Cases chosen from the documents: odd arguments, old formats, outliers by position | Only the wording in finding 5 |

## Promises checked

The numbers are those of docs/guarantees.md.

| promise | broken if a record shows |
|---|---|
| 1, 2, 24, 25, 26, 32: exact cells, also with hashed keys, wide sums, outliers, skipped indices, a single value, several boxes, gaps and accumulations | other touched cells, or other bits, than the reference |
| 3, 14, 29, 31: `read`, `open` in any layout, and export give the round's bits | other bits, *lost*, or a refusal with all stores there |
| 4, 5: one outcome, in order, and only with every rank's call | two outcomes of one number, or a commit without a call |
| 23: a gather gives the owners' bits, and leaves skipped outputs alone | any other output |
| 30: halos and shared nodes are exact, and change fields only with the commit. So is `allreduce` exact | other bits, or a field changed at a failure or a doubt |
| 9, 13, 27, 31: no commit or checkpoint is lost, on any ranks | a `kept` without a commit that was heard, or other restored items |
| 31: of two starts at most one goes on, and a refused one changes no result | both sides joined, or a changed block file |
| A job does not pass over its own stores | a start that lacks an earlier commit, on a machine that took part before |
| 28: spares, `--absorb` and drains need no operator, and a drain repeats at most one step | ranks that stay away, or more steps |
| 15: outliers keep to the memory bound | a peak above it |
| Faults cost only time | no commit after healing |

## Method

Python clients in network namespaces record each call's seed before it, and digests of what they get back. Afterwards a checker makes the inputs again, and combines them
with its own long accumulator. The reference is sparse, so arrays have up to 2^61 cells. After each start and restart a rank opens the kept rounds, in one of four layouts, and restores its share of the checkpoint.

Faults were kills, pauses, cuts, resets, lost packets, and empty, old, damaged and full disks. Resizes came with a lost host, with kills just after a state file had changed, on both sides of a partition,
on one shared folder, after drains and takeovers, and on stores that the last release had just written. Jobs had 1 to 72 ranks on up to 36 hosts, and links from 20 Mbit/s to unthrottled. All builds were debug builds, on a busy machine.

| over 60 jobs, on the builds before and after the fixes | |
|---|--:|
| processes; episodes of faults; starts in another placement | 6,468; 622; 385 |
| scatters; their values | 5,933; 3.3 billion |
| of those: in vast arrays; with several boxes or gaps; accumulated | 2,194; 1,455; 1,093 |
| blocks opened again; of those, on another number of ranks | 35,778; 11,667 |
| reads; restores; exports | 15,311; 7,712; 317 |
| a rank's gathers; halo and shared-node calls; allreduces | 16,726; 32,838; 8,874 |
| fields compared after a failure; calls in doubt | 6,208; 289 |

Smaller checks passed too: stores of the unversioned format and of 2, 4 and 5 on 1, 4 and 5 ranks; three shrinks in place; a restored copy on other ranks; 32,768 boxes resized and exported; strided Fortran halos;
and ten kinds of outliers that follow the position. Memory with outliers peaked at 0.70 of the bound.

**The check can fail.** With the planted `inexact-sum` it reported 26 violations in 10 s. On a build from before the fix, it also found the known misplaced cells of sparse rounds after a resize.

## Findings

| | symptom | cause | afterwards |
|---|---|---|---|
| 1 | A committed gather left outputs unwritten: 405,546 of 12 million with uniform indices, 4 ranks and 16 MiB, and 3.3 million of 160 with the default budget. | Own cells are answered in the first pass, in batches of which they are a quarter. Batches had become 512 long in a filtered pass and 256 in another, so passes disagreed. | Fixed. Random cases had 28 wrong of 1,109 before, and the same series none of 1,247 after. |
| 2 | Writes to gaps were added to other cells. With 300 boxes of 8^3 in 256^3, 18,296 counted where 9,251 were due. | With rounded or thinned planes, a patch that met one box named it for all its cells. | Fixed. |
| 3 | A job silently began anew beside its stores, if no rank landed on its old folder: on another size without `resize`, or with it while the old ranks held their locks. A later resize then resumed the new history. | The search for the job's own stores passed over those of another size. The release has the first case too. | Fixed. 13 of 63 random sequences of starts before, and none of 158 after. |
| 4 | Python's gather from a list of unequal boxes failed as *bad input* if it had an `out`. | The list was converted to one array. | Fixed. |
| 5 | `open` does not take quite any layout, and not every job of three hosts can lack any one. | Wording. | Reworded. |
| 6 | A layout fails as *out of memory* if its ranks times its largest block reach 2^63, as 2^60 cells on one of eight ranks do. | Not looked for. The release does the same. | Open. |
| 7 | An accumulation of floats can fail as *out of memory* where a scatter commits, with 16 MiB also for whole numbers below 2^25. | Its sums stay open until the end. | Documented. Four kinds of weights on 256^3 cells a rank fit the default budget. |

Findings 1 and 2 each showed once, after hundreds of right rounds. Both lie behind a threshold of size that small tests don't cross.

**Wrong guesses.** Finding 2 first looked like a race in an accumulation's lent arrays, and finding 1 like lost pages of a gather's output. Comparing with a plain scatter, and printing the wrong places, refuted each.
Two alarms were the check's own: without a launcher the other ranks wait for one that was refused, and a superseded process may be told so by `open`.

## Changed tests

| change | verdict |
|---|---|
| The simulator times its undisturbed round without patterns. | Right. It had timed an empty round. |
| The chaos test extends time limits by the machine's slow syncs, and lets a join name a rank that such a sync has held up. | As strict on a quiet machine, and looser on a busy one. It would excuse syncs that the product itself made heavy. It also excused a refusal under a short pause, which was taken back. |
| The simulator lets a wide accumulation run out of memory. | Looser, as promise 32 now is. |

## Not checked

Times, real power losses, real network file systems, release builds, `mpirun`, and more than 72 ranks. C and Rust callers were reached only through the Python and Fortran bindings.
The records do not show whether a round used the pairwise schedule or sent its counts beside the entries. Jobs were only shaped so that they should.
