# A logged commit is dropped only on proof

**Decision.** Each epoch records, for each ancestor, the last term of the log that it took over. If a voter has logged a commit that the chosen
epoch lacks, and at most half of the voters of either epoch have the chosen one, the job goes on only if the voter's term is lower. Otherwise it stops as *disputed*,
and names both sides (`history/state/disputes.rs`).

| option | drops a commit | stops a job within the tolerance |
|---|---|---|
| The greater epoch wins. | after any test of a backup | never |
| It stops if a store shows signs of a copy, [as before](bug-tested-backup.md). | after three kinds of test | if a store moved in the recovery that overruled a commit |
| An epoch also records which of its founders were copies. Not built. | after two of those three | the same |
| It stops for every logged commit that the epoch lacks. Not built. | never | after any overruled commit, also one that an election or a witness has settled |
| **It stops unless the term shows that the commit was never decided.** | **never** | **if that commit was overruled by the loss of its disks, and they come back** |

## The problem

Hosts A and B have half of the voters each. Both log a commit, A hears it and tells its callers, and all crash. A's disks are lost, and it comes back on a
backup on which a program has been started. That start founded an epoch with a greater number and without the commit, so B's disks passed for old ones.
Each patch looked for one more sign that A's stores were copies. Three tests left none, and each had an expected failure: one on a snapshot in the place
of its original, one in which A's stores began empty, and the last of 65 with commits.

## The rule

The signs answered the wrong question. What matters is whether B's entry can have been decided, and Raft has the answer. A log that ends in term T has
every entry that was decided in an earlier term. So if the adopted log ends in a later term than B's and lacks the commit, that was not decided by then.
Had it been decided afterwards, most voters would have a term above T, and one of those is among the disks that remain. So the rule takes the term of the
newest log of B's epoch, and not that of the entry.

A handover and a witness prove it for all terms. An ancestor of an upgraded store has term 0, and so proves nothing. Nor does one beyond the 64 that are recorded.

## What the prototype got wrong

It was 22 lines, and passed all three tests. The first two holes were found by reading, and the next two by the model.

| hole | fix |
|---|---|
| A commit that B's epoch had *inherited* was compared at term 0, that of an empty log, and so always lost. But an epoch decides what it inherits just by beginning. | Only a handover or a witness overrules it. `a_snapshot_with_a_later_term_drops_no_commit_that_a_later_epoch_has_begun_with` |
| When the old log had named a successor, the term went to that one, whose log nobody had seen, and the old epoch got infinity. | The old epoch gets its term, and the successor 0. |
| A survivor had heard a round fail, and the snapshot's epoch gave it another reason (`Retold`). | Saved failures that the epoch lacks or contradicts are disputed too. The notes of copies had covered some of that. |
| The job failed a round in a recovery, and logged nothing more. A start on snapshots had committed it (`Split`, with three restarts). | A commit in the place of a failure is disputed even if the other log is empty. |
| A backup of three hosts was tested on one machine, and so with other voters, most of them on one host. That host came back, passed for most voters, and the commit was dropped. Found by a tester of the rule. | The epoch must be on most voters of the other one too. `a_backup_that_was_tested_with_other_voters_drops_no_commit` |
| The word that a process leaves in a doubtful close passed for a running witness, also on a snapshot. Found by reading. | Only a process that has itself stored the epoch counts. |

Wrong guesses along the way:

- Naming only the voters that had the entry. The user is told to empty a side, so the error names every rank of each epoch.
- Disputing the failures of a *later* epoch too. That is passed over only when it lacks a commit that was given, and the job then stopped with its sides reversed.
- Looking for a dispute before counting lost voters. One abandoned store beside four sound ones was then *disputed*, where it had been *log lost*.

The flag for a running witness first went into what every rank reports. That one byte in a job's first messages dealt the simulator's fixed seeds afresh, and two scenes failed.
One had left it to chance whether a rank misses a close, and now stages that. The other holds the spread among equal hosts to 1.25, and got 1.256. The flag now lies with the witness, which a new job lacks.

## The model

It had old disks, but none that had been started, so it could not find this bug. `snapshot.rs` founds an epoch with the production code on snapshots of all
disks, or of one beside empty ones, at any moment. One of them can come back later. `cargo xtask model snapshot` runs these.

| voters, restarts, elections | flaw | states | finds |
|---|---|--:|---|
| 2, 2, 0 | none | 0.3 million | stops, and failures with another reason |
| 2, 2, 1 | none | 3.6 million | the same |
| 2, 3, 0 | none | 17 million | the same |
| 3, 2, 0 | none | 4.8 million | the same |
| 2, 2, 0 | `AnyTerm` | stops at the first | a lost commit |
| 2, 2, 0 | `SameTerm` | stops at the first | a lost commit |

`AnyTerm` is the old behaviour on a snapshot, and `SameTerm` has `<=` for `<`. The model's snapshots keep the job's voters, and give no commit to a caller. One that does can still
make the job commit a round that was open at the snapshot and that it had failed: its stores are those of a job that committed, beside a host on a snapshot that failed the round.

## The cost

One voter of two logs a commit alone, is replaced, and the job fails the round. Then all ranks restart, that one on its old disk. These are the very disks of the
problem above, and there the commit must stay. So the job stops until one side is emptied, where it used to go on. The model finds that with three restarts,
in the one case of *tolerated* that now expects `Disputed`. `one_of_two_hosts_on_old_disks_with_an_overruled_commit_stops_the_job_until_it_has_empty_ones` stages it.
With more hosts it also takes a crash while the next epoch is on at most half of the disks, by reading.

A term takes 1 byte in the state and in each label, or 10 for infinity, for up to 64 ancestors.
