# Do the promises hold under load after the new rules?

**Result.** No run gave a wrong value, split an outcome or lost a commit. Promise 9's five seconds are missed with 40 hosts on slow links, as they were at 152685a9.
So are the times of one scene of joins, on a crowded machine.
Five promises read weaker than at 152685a9 beyond what world ids, named stores and
`restore` ask for. The check was made by a model that wrote none of the code, from the documents and from what clients recorded.

| way to check | reaches | does not reach |
|---|---|---|
| [The chaos test](chaos.md), on a debug build | every kind of call, throttled links, failing disks, power losses, the promised times | over 64 ranks, upgrades, backups |
| A second harness with hundreds of ranks, on a release build | 512 processes in C, upgrades, copies, backups, world ids | failing disks, power losses, the promised times; its stores are in memory |

The machine has 32 cores, and other work kept its load between 15 and 290, together with these runs. The calm controls passed with the default timeout.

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
| 45021 | 2x4 | the new faults, with no rest between rounds | 88 | 3,866 | yes: 4 below |
| 45022 | 5x2 | any fault, with no rest | 64 | 1,908 | no |
| 45030, 45031 | 4x3, 2x2 | backups of a running job | 34 | 10,400 | no, but see 2 |
| 45032, 45033 | 4x3 | a restored copy with the job's key and seeds | 6 | 65 | yes: 3 |
| 45043 | 64x8 | an upgrade, then any fault | 36 | 178 | yes: 1 |
| 45050, 45052 | 2x2, 4x1 | the new faults | 280 | 25,060 | the second: 5 |
| 45051 | 12x6 | two open rounds with `COSCATTER_KEEP=2`, by my mistake | 1 | 4 | rightly refused |
| 45053 | 3x16 | an upgrade, then any fault | 57 | 208 | yes: 5 |

The chaos test passed 34 jobs of 34, with 884 faults and 1,259 commits. The seeds were four each from 45100, 4045100, 5045100, 8045100, 8645100, 9045100, 12045100 and 19045100, and two from 7045100.
At 9f2604c4 it passed 40 of 40, with 1,287 faults and 2,756 commits: seeds from 45200, and from 45200 in the ranges of 1, 2, 6, 8.5, 10, 11 and 14 to 18 million.
The range with wall clocks could not run in any pass, for lack of libfaketime.

Both checkers can fail. The chaos test caught its six planted bugs, and judged each of its falsified records rightly. The second harness caught its eight falsified records.

## After the last fixes, at 7666e849

| seeds | hosts x ranks | what | faults | commits | failed |
|---|---|---|--:|--:|---|
| 45070 | 64x8 | calm | 0 | 7 | no |
| 45076 | 64x8 | an upgrade, then any fault | 24 | 76 | no |
| 45071 | 256 ranks on 32 uneven hosts | the older faults | 28 | 133 | no |
| 45080 to 45087 | 6x4 | each kind of upgrade, then any fault | 44 | 780 | 45085: 5 |
| 45072, 45073 | 2x4, 3x3 | the new faults | 173 | 9,959 | the second: 5 |
| 45060 to 45064 | 6x2 to 12x4 | slow links, calm or with kills | | 778 | no, but see 8 |

The chaos test passed 70 jobs of 72, with 2,248 faults and 4,346 commits, on the seeds from 45300 of every other range. Seeds 1045301 and 6045301 failed: see 6 and 7.

The checksum of inputs changed after that, so a shorter pass followed at 0d5e766f, on debug builds. The chaos test passed 35 of 35, with 1,312 faults and 2,750 commits,
on the seeds from 45400 of the ranges of 0, 2, 4, 6, 8, 10, 12, 15 and 19 million. Those leave out the topologies of findings 6 and 7. The second harness passed an upgrade and 26 more faults at 256 ranks (45093),
and 31 faults with 300,000 writes a rank (45094). The planted bugs were caught in both passes, and the falsified records too.

## Findings

1. **At 512 ranks, *copied* and *mixed* list every rank before they say what is wrong.** That is 2.5 KB of numbers. The client keeps 2 KB of an error, so it never saw the advice. Every value of that run was right.
   Fixed by naming a row of ranks by its ends, and seen to hold at 512 ranks. Ranks that are dealt to hosts in turn still make a long list.
2. **A backup that is copied while rounds commit is seldom of use.** Of 34, 27 stopped as *log lost* after their restore, 2 lacked blocks, and 5 were whole. None gave a wrong value.
   Each one that was copied while the job was paused resumed. No document said how to make a backup, and [restart.md](../docs/recovery.md#copies-and-backups) now does.
3. **Ranks on a restored copy shut out the live originals, if they have the job's key and seeds.** Only then do they stop as *mixed*. That is promise 11, but under *forked* the live process keeps its place.
   The originals lose nothing, and resume when they are started again. If all ranks are started so, they run as a job of their own. The manual says to use another key.
   The scene had wrongly expected a stop there too, and held two jobs against one history. The originals' records alone are consistent.
4. **The harness was wrong once.** A job was killed with no commit since its snapshot, a program committed a round on that snapshot, and one host stayed on it. The job went on from that commit,
   as the guarantees allow. The checker lacked that program's calls, and reported two rounds as made up. With those calls the same records pass: nothing was run again. Nobody else has checked that change of the checker.
5. **A host on a restored backup whose test has committed can stop as *forked*, where the scene expects *mixed*.** That was in running jobs. Some of its ranks may then wait in their join for those that have stopped,
   and in one case rank 0 printed nothing for 90 s. Survivors hear *unreachable*, and empty stores for that host resume the job with every commit. Both rows of the guarantees apply, so no promise is broken.
6. **Open: with 40 hosts on links of 2 Mbit/s, the first commit after a restart takes 8 to 19 s.** Promise 9 allows 5 s and the fetch, of 0.7 s. `cargo xtask chaos --seconds 30 --seed 1045301` shows it.
   I first blamed the load, and then the throttle's new rests. It is neither. In one sample during such a wait, the links into two of the three seeds' hosts were full, and the median link at a fifth. The cause was not traced.
   Single kills with no readers took 3 s at most on such links, in the second harness (45064).

   | the longest wait, in seconds | 1045301 | 1045303 | 1045305 | 1045307 | 1000005 |
   |---|--:|--:|--:|--:|--:|
   | 152685a9 | 14.3 | | 18.7 | | 10.1 |
   | 9f2604c4, before the new rests | 15.7 | 12.3 | 17.0 | 8.0 | |
   | 7666e849 | 15.6, 17.2 | 10.5 | 17.1, 19.4 | 8.6 | 10.2 |

7. **Open: the topology *9x2-stuck* misses the checks of the join's timeout and of `status`, at loads of 100 to 220.** Joins of 1.5 s name ranks that have been started, and a seed refuses a connection 0.7 s after its start.
   When 17 ranks start at once on that scene's FUSE disks, each takes about 1 s before it has a pool or answers. Seed 6045301 failed so, and then 6045501, 6045509 and 6045517 at 0d5e766f.
   With `--only join_times_out`, seeds 6045525 and 6045533 failed alike at 152685a9 and at 0d5e766f, side by side. So it is not new. Whether it passes on a quiet machine was not tested. Every value was right.
8. **The new rests cost a quarter of a round's time behind a crowded slow link, with real TCP.** Each pair ran at the same time, for 93 to 102 rounds. Kills were heard within 1.06 s before and after, so the gain did not show here.

   | links | median round at 20f621ac | at 7666e849 |
   |---|--:|--:|
   | 12x4 at 40 Mbit/s, one host at 1, with kills | 1.51 s | 1.93 s |
   | the same, calm | 1.46 s | 1.82 s |
   | 8x2 at 4 Mbit/s | 1.57 s | 1.68 s |
   | 6x2 at 20 Mbit/s, losing 8% | 0.84 s | 0.79 s |
   | 40x1 at 2 Mbit/s, small rounds | 0.11 s | 0.11 s |

   Other commits lie between those two, among them one that changes the plans of small rounds.

Three sentences of the manual promise more than the code does, by reading. A refused join can leave an empty state file beside a stranger's lock.
Two launches of `torchrun` on several machines can join each other. A block whose two files are deleted at once may stay a copy short.

## Two changed tests, by reading

| test | verdict |
|---|---|
| `the_printed_command_resumes_a_job_with_other_arguments_also_in_a_folder_of_the_last_release` | As strict. All four situations still end in the same count. The two that follow a close are first refused, with no file changed, and run the error's command. Users have one more step there. |
| `a_host_with_a_slow_link_is_named_as_the_last_and_its_link_as_the_cause` | Weaker in one assertion. Among equal links, 7 jobs of 15 may now exceed a limit that its one job had to keep, and [the misses have risen](tests-that-hang-on-chance.md#equal-links). Its checks of the slow host are unchanged. No promise rests on it, and the worst job is an expected failure. |
