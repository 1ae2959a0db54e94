# Do the promises hold under load after the new rules?

**Result.** No run gave a wrong value, split an outcome or lost a commit. Five promises read weaker than at 152685a9 beyond what world ids, named stores and
`restore` ask for. The check was made by a model that wrote none of the code, from the documents and from what clients recorded.

| way to check | reaches | does not reach |
|---|---|---|
| [The chaos test](chaos.md), on a debug build | every kind of call, throttled links, failing disks, power losses, the promised times | over 64 ranks, upgrades, backups |
| A second harness with hundreds of ranks, on a release build | 512 processes in C, upgrades, copies, backups, world ids | failing disks, power losses, the promised times; its stores are in memory |

The machine has 32 cores, and other work kept its load between 60 and 240 in the first pass. No timeout had to be raised.

## What is promised

The first requirements and the older promises are listed in [PROMISES.md](../tests/chaos/PROMISES.md). These are new.

| promise | checked here by |
|---|---|
| Ranks with different world ids never join, and an id is used once. | Processes of another world take a dead host's place. The second half is not checked. |
| Nothing is stored but in a named folder. | not checked: every job here names one |
| A logged commit is dropped only on proof. | A host comes back on old disks, or on a snapshot on which a program was started in the job's own place. |
| Copies are refused untouched. A restore loses nothing, can be cut short, and never mixes with the originals. | Whole and half restores, three kills of the command, a restore that lacks a host, a tested backup. |
| A copy of a few stores just starts. | One host on copies, in a running job and at a start of all. |
| A start can be killed at any point of making its state file. | Second names and wider modes force new files, and kills strike at random. No shared file system was used. |
| Stores of earlier releases resume, also after a kill. | 152685a9 begins the job under faults. Older releases are not checked. |

### Weaker than at 152685a9

| promise | then | now | cause |
|---|---|---|---|
| 9, and the table of disks | A restart with any disk went on, within the tolerance, unless stores had moved or were of a tested backup. | An old disk can stop the job as *disputed* until somebody empties a side. | [the term](commit-dropped-only-on-proof.md#the-cost) |
| 4 | A started backup could make the job forget why a round failed, or lose its last commit. | It loses no commit, but on snapshots a round that had failed can commit. | the same; the old page did not admit it |
| 15 | The budget and the blocks. | 5 MiB more, for code. | compiling for speed |
| Fencing on a shared file system | No condition was stated, and two known bugs lost data. | The file system must list folders freshly. | [state files](state-files.md) |
| 13 | An original resumed unasked. | One whose inode numbers have changed, or that is mounted at another path, needs a restore. | it [passes for a copy](restore.md#what-is-a-copy) |

The rules themselves ask for the rest: a name for ranks with different arguments, a writable `/dev/shm` for scripts, bare jobs under `mpirun`,
a restore after each copy, and no `COSCATTER_FENCED`.

## The second harness

Each rank writes down a call before it makes it, and each answer. Every attempt has new writes, skewed in five ways, so a trace of a failed one shows.
A checker makes them again with NumPy, and compares every block of every commit, the reads, the gathers, and each kept round after each restart.
It had 24 kinds of fault: kills and pauses of ranks, voters, hosts and the whole job, empty disks, cuts, partitions, moves and storms of restarts. Ten were added for the table above.

An upgrade kills the old job, in half of the cases during a recovery. The stores are left alone, or one host's are lost or copied, or all are copied and restored.
Then the new build starts, and is killed up to twice more.

## First pass, at 20f621ac

| seeds | hosts x ranks | what | faults | commits | failed |
|---|---|---|--:|--:|---|
| 45001, 45040 | 16x8, 64x8 | calm | 0 | 87 | no |
| 45002 to 45004 | 8x4, 2x4, 3x3 | the new faults | 180 | 745 | no |
| 45008 to 45015 | 6x4 | each kind of upgrade, then any fault | 42 | 198 | no |
| 45020 | 32x8 | any fault | 27 | 91 | no |
| 45021 | 2x4 | the new faults, with no rest between rounds | 90 | 3,866 | yes: 4 below |
| 45022 | 5x2 | any fault, with no rest | 64 | 1,908 | no |
| 45030, 45031 | 4x3, 2x2 | backups of a running job | 34 | 10,400 | no, but see 2 |
| 45032, 45033 | 4x3 | a restored copy with the job's key and seeds | 6 | 65 | yes: 3 |
| 45043 | 64x8 | an upgrade, then any fault | 36 | 178 | yes: 1 |

The chaos test passed 34 jobs of 34, with 884 faults and 1,259 commits. The seeds were four each from 45100, 4045100, 5045100, 8045100, 8645100, 9045100, 12045100 and 19045100, and two from 7045100.

Both checkers can fail. The chaos test caught its six planted bugs, and judged each of its falsified records rightly. The second harness caught its eight falsified records.

## Findings

1. **At 512 ranks, *copied* and *mixed* list every rank before they say what is wrong.** That is 2.5 KB of numbers. The client keeps 2 KB of an error, so it never saw the advice. Every value of that run was right.
2. **A backup that is copied while rounds commit is seldom of use.** Of 34, 27 stopped as *log lost* after their restore, 2 lacked blocks, and 5 were whole. None gave a wrong value.
   Each one that was copied while the job was paused resumed. No document said how to make a backup, and [restart.md](../docs/restart.md#copies-and-backups) now does.
3. **Ranks on a restored copy shut out the live originals, if they have the job's key and seeds.** Only then do they stop as *mixed*. That is promise 11, but under *forked* the live process keeps its place.
   The originals lose nothing, and resume when they are started again. If all ranks are started so, they run as a job of their own. The manual says to use another key.
   The scene had wrongly expected a stop there too, and held two jobs against one history. The originals' records alone are consistent.
4. **The harness was wrong once.** A job was killed with no commit since its snapshot, a program committed a round on that snapshot, and one host stayed on it. The job went on from that commit,
   as the guarantees allow. The checker lacked that program's calls, and reported two rounds as made up. With those calls the same records pass: nothing was run again.

Three sentences of the manual promise more than the code does, by reading. A refused join can leave an empty state file beside a stranger's lock.
Two launches of `torchrun` on several machines can join each other. A block whose two files are deleted at once may stay a copy short.
