# Two outside checks, before the fixes and after most of them

**Neither saw a wrong value or a split outcome. The first lost committed rounds in two ways; the second in none.**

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

Five small changes to recovery, suspicion, the throttle and the store came after 519daf3, so the check is still to be repeated on the last code.

## Other checks of the fixed code

- **The review's 102 reproductions:** 100 passed just before those changes. One of [42](bug-42-small-budgets.md) and that of [70](bug-70-orphans-swamp-rank-0.md) did not.
- **The model check** failed in two cases after the second fix of [51](bug-51-history-forked-by-a-restore.md), which was then narrowed. Since then 46 of its cases have passed, those two among them, and none has failed. The rest have not been run to their end.
- **New seeds of the simulator:** 8,000 with gathers, patterns and grids crossed in, after the first fixes to recovery, and none failed. That is short of 10,000 for each weather.
