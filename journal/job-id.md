# A job has one id, and begins once

**A start without an id is a new job. A start with one joins or resumes that job, and begins it only by a permit that works once.
A launcher's id goes only to the process that it started.** Ranks, spares and stores compare that id and the world's name, and nothing else.

| option | plain scripts that go wrong, of the four below | what a user adds | chosen |
|---|---|---|---|
| guess the job from the program, its arguments, variables, folders and counts of runs ([before](world-id.md)) | 4 | a name, wherever a guess refuses a right start | no |
| a name that the user chooses | 4, if a script keeps it constant (reasoned) | a name | no |
| a random id, and a flag that says "new", as in etcd | 1: the flag stays in the script, so emptied hosts begin again (reasoned) | the id, and the flag | no |
| a random id, and a permit on rank 0's disk | 0 | the id, to resume or on several launchers; a world's name under a wrapper | yes |

## The problem

About a hundred fixes each added a guess at which job a process belongs to, and each guess brought refusals of right starts. Four scripts still went wrong:

| script | it gave | the right answer |
|---|---|---|
| One rank's script passes over its first case. | 11 | 2 |
| A machine that is a case ahead takes a lost one's place. | 12 | 3 |
| `case.py 1` and then `case.py 10` run on one store. | 2 | 20 |
| The seeds' hosts start on empty disks, while the spares that have the job are away. | step 1, after step 7 | no commit |

No comparison can mend the last: a first start and an emptied disk look alike. With a permit they differ.
TigerBeetle and Kafka likewise format a store once, in a step of its own. As in NCCL, one process draws the id, and the caller hands it to the others.

## When the permit is spent

`coscatter-check/src/permit.rs` came before the code. Each rank has two machines, a start may die between any two saves, and a store may lose its state.
At most one history may start, and a job that has only crashed must still be able to. `cargo xtask model --small` runs it.

| the permit is spent | finding |
|---|---|
| never, or there is none | a second history |
| before rank 0 saves the first epoch | a crash strands a new job |
| once all ranks have saved that epoch, just before the start | a second history |
| only by the recovery that begins the job | a second history |
| **with rank 0's save of any epoch, and the first is saved there before another rank hears of it** | none, in 85, 2,041 and 22,993 states for 1, 2 and 3 ranks |

The third was the plan, and the model refuted it. Rank 0 dies once another rank has saved the epoch. A rank 0 on another machine finishes that epoch,
and the first machine's permit is still unspent. So a new job now waits for one more save of rank 0. It no longer waits 1 s for word of an older history.

## Where the first draft was mended

- **A launcher that draws an id writes it only as a world begins.** Otherwise each refused start would change the folder.
- **That id travels in the launcher's own variable.** As `COSCATTER_JOB`, a serial tool or a launch inside a rank would take it for theirs.
- **A permit is also found above the store,** so that the worlds of a script can have subfolders.
- **A process uses a name once even without peers,** if it has inherited an id and a store. Otherwise a loop of cases in one process would resume itself.
- **The close of a temporary store renews its permit.** The stores are gone then, and a resumed script begins with its first case.
- **Two launches by `srun` or `mpirun` stay apart even with one id.** Otherwise a survivor of the last keeps its store's lock, and the resume is refused.
- **A bare job needs no permit.** It has no disk, and no history to fork.
- **Only ranks under several launchers wait before they stop as *nothing to resume*.** Others can have no spares.
- **A world without a name is called `main`.** So the name that a wrapper needs leads to the same store as a start without one.
- **`coscatter run` keeps the used names itself,** in a file in memory that its ranks inherit. Notes in `/dev/shm`, which any user can fill, stay only for other launchers.
- **Digests are of encoded values.** They were of `Debug` output, which a compiler may change, and one of them names a folder.

## What it gave

All four scripts now end with the right sum or a refusal. Outside the tests and the checkers, 2,935 lines went and 1,378 came.
A refusal passes most such tests, so `STORIES=30 cargo xtask bindings -k story` shows that jobs still resume. In each story, four or five launchers go through eight kills, reboots,
new disks, takeovers, power cuts and resizes. All 30 went on after every turn, and no step committed twice.

[A later page](permit-reserved.md) adds a reservation to the permit, and replaces its renewal.

## The price

`timeout app` and a script that has passed over a case look alike, so wrappers need `COSCATTER_WORLD=main`. A resume needs the id, which the refusal prints.
So do the restarts of `torchrun` on a store, and a job that shrinks in place. The store's format is unchanged: the name that an old store has recorded is its id.

**The memory bound rose by 2 MiB, though ranks use no more.** The count of runs was made as the library was loaded, which made 2.7 MB of its code resident before `main`.
`test_memory.py` counts from `main`, so it had missed that much. With it, a budget of 8300 KiB had come within 0.1 MB of its bound.

## What no rule can see

- Cases within one process, or with one name, of which a rank skips the first. Up to the sum, each rank does just what it does in a right job. The second case is refused in every run that comes to both.
- [Snapshots beside hung originals.](bug-snapshots-beside-hung-originals.md) A snapshot copies the id and all else.
- A copy of a folder whose permit is unused, a running job's id that is given to another case, and a bare job that uses an id again. None is a default.

No spare gets a permit, so a job that has lost rank 0's disk can begin no further world. Loops over cases belong outside the launchers.
