# A second look at disputes and restores

**Decision.** Both rules stay: [a logged commit is dropped only on proof](commit-dropped-only-on-proof.md), and [a copy becomes a job only by `restore`](restore.md).
A reviewer who had written neither tried to break them. The first lost a commit in one way, which is fixed. The second gave no wrong answer.

| option for the check | size | found |
|---|---|---|
| Read the argument, and stage each doubt in the simulator. | 2 scenes | the lost commit |
| Draw stories of a tested backup at random. | 2,000 before the fix, 28,000 after | the same in 44, and none after |
| Run new seeds, some with other restarts, and note the cause of each stop. | 2,700 | nothing |
| Move, copy and restore the stores of real processes. | 9 scripts | two refusals that are new |
| Compare each changed test, judge and model case with the old one. | all | one loose allowance, now tight |

## The lost commit

A recovery looked for no dispute if most voters had the chosen epoch, since that is more than may be on bad disks. But it counted the voters *of that epoch*.
A backup is often tested on one machine, where the voters are ranks 0 to 4. If the job has three or more ranks on each host, its first host holds most of those.
When that host came back on what the test had left, a commit that the other hosts had only logged was dropped in silence.

Every scene had tested the backup on as many hosts as the job, and the model's voters never change. Now the ranks with the chosen epoch must be most of
the other epoch's voters too. The scene is `a_backup_that_was_tested_with_other_voters_drops_no_commit`.

## The random stories

A job of 2 to 10 ranks commits, restarts, holds elections and moves, before and after a backup. It crashes just as a scatter or gather is logged.
The backup is tested up to three times: restored or as a snapshot, on the same hosts or others, with commits or none. After the fix some tests also lacked stores,
had older ones, or were killed as they joined. Then one host comes back on the result, or any ranks with up to half of the voters, beside survivors or in a start of all ranks.
The job must keep every commit that a caller was given, or stop and keep them once those ranks have empty stores.

None failed that after the fix. The generator was not kept, since the scene holds its one find. What else it showed:

| what happened | how often | verdict |
|---|---|---|
| The job had not committed since the backup, and took over the *test's* commits. | the judge saw it in 20 | Only on snapshots, or if tested stores and the job's were restored under one name. The limit in [guarantees.md](../docs/guarantees.md#durability) now says so. |
| Both sides had commits, and *forked* named the job's own ranks. | 3 to 6% | The same stores. The advice now says to see first which side is the job. |
| Survivors stopped as *superseded* for a restored store, where that alone should stop as *mixed*. | under 1% | Not mended: it costs a restart. In the four stories that were read, the test had lacked a store. With whole backups and real processes the survivors stayed. |

## Real processes

A machine was a host name and a boot id in namespaces of its own. Each run checked its sums, and the step from which it resumed.

| tried | result |
|---|---|
| a reboot, the same folder on other machines, `mv`, a new mount at the same path | resumed unasked; the first two also from stores that the last release had written |
| `cp -a`, `cp -al`, `cp -r`, `tar`; a default store with two worlds | refused, and resumed after a restore; the original still resumed |
| `cp -a` and `cp -al` of a running job, restored and run beside it | both jobs were right |
| a restore of a running job, of another user's stores, or of a copy under its original's name | refused |
| a restore that was killed at a sync, a write or an unlink; four at once | a repeat finished it; in between, a start stopped or was right |
| only some hosts restored, or each under its own name | *mixed*, until all had one name |
| one host on a copy or an empty store, also after a restore | resumed |
| a backup that was tested in its own folder, and then had newer files copied over it | The test's `state-N` was the highest, and the job stopped as *forked*. Test a copy, as the manual says. |
| a volume that is mounted again at another path; overlayfs without `xino`, once it has forgotten the inode | **Refused as copies.** The last release resumed the second, and by reading the first. A restore mends both, and the manual names them. |

Not tried: a real reboot, NFS or any other shared file system, snapshots of real volumes, `rsync`, and real stores of format 4. The lost commit was staged only in the simulator.

## Tests and judges

Each deleted or changed test has a successor for the same situation, which ends in the same answer, or in a refusal with no store changed and then that answer.

- The simulator took any stop for copies under `--moves`. All 520 in 600 seeds had cause, so it now asks for one.
- It takes *disputed* if either side has an old disk, and one case of the model expects it. That is the rule's stated cost, and a promise that is weaker:
  an old disk within the tolerance can stop a start. No seed of those 2,700 met it.
- Three hosts, one of them on a snapshot that was started elsewhere, used to go on. They now stop as *log lost*, which names the sound ranks.
- `a_rank_that_has_missed_the_close_takes_no_part_in_the_next_run` keeps its exact assertion where the news is surely lost. With its old timing it also takes the close, which is the true outcome.
- The outside check now puts an old disk back in its own folder. So under load an old disk is never also a copy.

## Wrong guesses

- A rank that leaves its word in a `close` counts as a witness, so a start on other machines might stop as *unfenced* for good. It did not in 240 runs, though only 14 of those left a word. The code now rules it out.
- `--moves` makes only copies, so no seed had a folder on another machine. With such moves in their place, 900 seeds passed.
