# The outside checks

**Their jobs under load showed no wrong value or split outcome. The first lost committed rounds in two ways; the later ones in none.** Other testers, who aimed at particular code, did find wrong values and lost rounds: see [the fixes](fixes.md).

Testers who had not written the code ran every rank as its own process on one machine, recorded what each caller sent and was told, and checked that
with a harness and a reference of their own. Callers were in all four languages, most ran as an ordinary user, and jobs were started in six ways, from `coscatter run` to `sbatch`.
The machine's load was 20 to 190, so times had 2 to 2.5 s of slack. The checker caught 8 of 8 doctored records.

| | the code of c5f75ab | 519daf3 |
|---|--:|--:|
| jobs, and those of 512 ranks | 324, 2 | 36, 1 |
| processes | 20,374 | 4,898 |
| rounds compared | 196,258 | 29,628 |
| blocks, reads and gathers compared bit for bit | 981,054, 606,241, 109,228 | 339,559, 254,907, 35,325 |
| episodes of faults | 3,377 | 726 |

The second's episodes: 152 kills, restarts and closes of ranks or hosts, 221 kills and signals under launchers, 79 pauses, 85 faults of links, 109 faults of disks, power losses, copies, restores and purges,
and 80 others, such as mixtures of all these, lone retries and strangers. It also staged 148 closes with a kill in them, of which none split, hung or lost a result.

| promises | at c5f75ab | at 519daf3 |
|---|---|---|
| Committed rounds survive a lost disk or host (9, 13, 14) | broken: [57](bug-57-deleted-blocks-go-unnoticed.md), [one machine as several hosts](bug-one-machine-as-several-hosts.md) | held |
| Reads from the copy (14) | broken: [a restarted partner](bug-restarted-partner-serves-no-reads.md) | held |
| A kill is heard in time | broken: [26](bug-26-lone-retry-waits.md) | held |
| A silent host is heard in time | held | broken, by a script beside the check: [45](bug-45-wrong-rank-named.md) |
| The later process wins, and a healed job goes on (11) | broken: [11](bug-11-stale-store.md) | broken, by a script beside the check: [11](bug-11-stale-store.md) |
| Answers, outcomes, order, bad input and restarts (1 to 8, 10, 12, 17), the values of gathers, patterns, callbacks and grids; pauses, cuts, partitions, and slow or failing disks | held | held |
| Memory (15), conduct (16, 18, 20, 22), bare mode, damaged stores, strangers, the launcher's restarts | held, checked in part | the same |
| Hot spots, changing inputs (19), `madvise` (21), the edges of 23 to 26, address space, foreign formats, most of SECURITY.md, the launcher's exit codes, the bindings' own promises | not checked | not checked |

## A third tester, with a check for every promise

It added 29 staged scenes for the promises that had not been checked, and unreadable and frozen disks. Each run had a job of 512 ranks, all six ways to start, and all four languages.

| commit | jobs under load | processes | faults | rounds compared | broken |
|---|--:|--:|--:|--:|---|
| d8c8d50 | 72 | 9,585 | 1,396 | 59,201 | no hot range moves on two hosts; [one moved store stops every rank](bug-copied-voter-stores.md); [one slow host](bug-43-news-behind-bulk.md) hears of a kill late |
| ab63c61 | 48 | 7,517 | 931 | 28,849 | the same |
| 764fa67 | 28 | 4,037 | 504 | 12,503 | the same |
| e4c4987 | 26 | 3,760 | 470 | 12,056 | hot ranges on one or two hosts; and the scene of the moved store did not end |

In the last run, one host's only writer gave a rank 7.8 times the mean to merge, and on two hosts one had 2.7 times. [settings.md](../docs/settings.md) gives that limit and its reason: the owner must store each value anyway.
The moved store's scene gives no `COSCATTER_FENCED`, so its survivors wait.

All other promises held in those records. Checked only in part: memory (no socket buffers), hot spots (mergers, not links), the 24 runs of failures, the corners of promise 11, `madvise`, and a communicator's key.
Nine jobs are left out: four for faults of the harness, three that lowered a running rank's `ulimit -n`, which was a bug, and two that lacked `COSCATTER_FENCED`.

## A fourth tester

It added faults in recoveries, and long reads from several threads. Each run again had a job of 512 ranks, all six ways to start, and all four languages.

| commit | jobs under load | processes | faults | rounds compared | broken |
|---|--:|--:|--:|--:|---|
| cc17960 | 41 | 5,989 | 719 | 45,177 | hot ranges on one host |
| 56a631f | 32 | 4,430 | 539 | 10,341 | the same; a moved store needs `COSCATTER_FENCED`; and the scripts of its three finds |
| 945a7af | 31 | 4,544 | 593 | 16,224 | hot ranges on one host; a moved store needs `COSCATTER_FENCED` |

Those finds were [wrong values in a read](bug-spliced-replies.md), and [two split outcomes](bug-tested-backup.md) with moved stores and tested backups. All three came from earlier fixes, and are fixed. The load was 70 to 180, so the 1 s of a kill was checked as 5.5 s.
The last run was of its harness, unchanged, and left no promise unchecked. The two that it broke are known issues. Five small changes to code came after it.

## A fifth tester

| commit | jobs under load | processes | faults | rounds compared | scenes |
|---|--:|--:|--:|--:|--:|
| 3f7f3f5 | 66 | 14,610 | 1,685 | 81,992 | 44 |
| 9f8f3ef | 38 | 5,255 | 652 | 20,560 | 45 |

Neither showed a wrong value, a lost commit or a split outcome. Beside known issues, one promise was broken: [a restart cost a reason](bug-restart-costs-a-reason.md), which is fixed.
A short run of 11 jobs at afc9ede had stalled once. That was traced to the harness's own switching of a fault.

## A sixth tester

It added kills in closes and scenes for known issues. Its checker caught 15 of 15 doctored records. Each run had a job of 512 ranks, all six ways to start, and all four languages.

| commit | jobs under load | processes | faults | rounds compared | scenes |
|---|--:|--:|--:|--:|--:|
| a1d966b | 42 | 5,484 | 757 | 21,346 | 32 |
| 531f807 | 41 | 6,184 | 759 | 24,469 | 40 |
| c3d33d8 | 40 | 6,391 | 776 | 40,840 | 40 |
| f0c8873, the last code | 39 | 7,720 | 786 | 30,050 | 40 |

No job under load showed a wrong value, a lost commit or a split outcome. At the first two commits [a tombstone could spoil a resumed job](bug-12-closed-job-revived.md), which is fixed.
The third run's 776 faults: 214 kills and signals under launchers, 118 copies, restores, moves, purges and foreign disks, and 444 other kills, pauses, lone retries, and faults of links and disks. Its scenes had 3,262 kills more.

| promises, the same at c3d33d8 and f0c8873 | |
|---|---|
| broken, each by a known issue | a hot block on one or two hosts; a round that fails, and a kill that is not heard, as a link slows; Python's `local` under `ulimit -f`; a hung disk outlasts a timeout; a backup whose test has committed; a moved store needs `COSCATTER_FENCED` |
| held in these records | all others. Times had slack for the load, so the 1 s of a kill was checked as up to 5.5 s |
| not checked | none. But the README's other known issues were not staged, and break their promises too |

The last two runs were of its harness, unchanged. In both, the scene of a kill as a link slows gave up after 40 s, which counts as broken above. No code has changed since the last.

## Other checks of the fixed code

- **The model check** passed all 97 cases at cc17960. A case beyond those found a forgotten heir, which is fixed, and all 98 passed at 02bf2f2. The model has no `close` and no copies.
- **The review's 102 reproductions** all passed at ae73173, and again at c3d33d8.
- **After the last change to recovery,** at c1fe3c5, all 98 cases of the model passed. So did 89,999 of 90,000 new seeds, 10,000 of each weather, with gathers, patterns or grids in six of ten.
  The other showed [a late name](bug-joiner-that-hangs.md). Acknowledgements, a read's patience and the store's takeover have changed since; 3,000 seeds with `--moves` passed after that.
- **New seeds of the simulator,** with gathers, patterns and grids crossed in: at 8dabf5b, 10,000 each of *hostile*, *disaster*, *blight*, *storm* and *feud* passed. At cc17960, 10,000 each of *mild*, *single* and *aftershock* passed.
  One of 10,000 *partition* seeds failed there, which was [a bug](bug-45-wrong-rank-named.md#a-lost-acknowledgement-found-by-a-new-seed), and is fixed. So was [one *aftershock* seed](bug-70-orphans-swamp-rank-0.md) at edfeb7b.

## The rebuilt data path, checkpoints, spares and export

**No job showed a wrong value, a lost scatter or a split outcome. One lost a checkpoint, and one input broke the memory bound. Both are fixed.**

Python callers recorded each call and answer. Their steps drew from all types and operations, 1 to 17 components, blocks, uneven ranges and grids, callbacks, patterns, `out=` and `stored=False`.
Writes were local, hot or even, and values wide, cancelling, tied or special. Each attempt had new values. The reference was an exact integer sum with no library code.
Jobs had 1 to 105 ranks, on up to 36 pretend hosts. Ranks and hosts were killed, paused, cut off, reset, moved, and restarted on old and empty disks. The load was about 45 to 240.

| commit | jobs | processes | faults | takeovers by spares | scatters compared | checkpoints taken | exports | broken |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 1d5b4f33 | 6 | 330 | 81 | 15 | 6,002 | 526 | 28 | |
| 4fc19df2, with own writes | 13 | 464 | 112 | 11 | 4,373 | 330 | 34 | the two below |
| 15557d7c, with both fixes | 6 | 611 | 107 | 14 | 1,236 | 111 | 32 | |
| be03fb4c, with the flatter tree | 8 | 549 | 127 | 19 | 5,861 | 559 | 80 | |
| 0cac2fe0 | 3 | 402 | 49 | 10 | 574 | 52 | 16 | |

That covers promises 1 to 10, 13 and 23 to 29, each in its main claim. In all, 12,324 restores gave the saved bytes, and `out` was untouched after 13,055 failed calls.
Of the scatters, 420 had hot ranges and 512 several passes. Five jobs began under the release and resumed under the new code.
C callers with two open rounds held too: 160 ranks with 19 faults at 4fc19df2, and 210 ranks on 70 hosts with 26 faults at be03fb4c. At both, so did 240 million writes to one cell, and arrays of up to 2^50 cells.

- **A checkpoint was lost to two disks in turn.** An emptied host joined and voted while it still fetched 48 MB a rank. After two commits its partner's host was emptied, and `restore` gave *lost*.
  The documents allowed that, but a node must catch up before it votes. Since 4faa95e6 the join waits, and the same scene passes.
- **Own writes with rare outliers took 1.06 times the memory bound,** at a budget of 22 MiB. Since 001c278a they take 0.11 of it. The worst input since took 0.69.
- `coscatter export` refuses if one `--store` is an empty folder, as a replaced disk's is. It names that folder.

The check can fail: the planted `inexact-sum` gave 39 violations in 190 scatters, and `doubled-frame` 143 in 322.
But it missed two bugs that the first two commits had, and that others found: a hang on fast links (892408d9), and a checkpoint's block that a restart set aside (15557d7c).
The harness's own faults kept four jobs from starting, which are left out, and gave one false alarm: a kill of a tenth of 8 ranks killed nobody.

Not checked: the promised times, power losses and failing disks (stores were in memory), Fortran and Rust callers, `COSCATTER_DOMAIN`, and promises 16 to 22.
Memory was sampled only in scatters without faults, and without code or socket buffers.
