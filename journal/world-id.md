# A world has one id, used once

[The job's id](job-id.md) has since replaced all of this but the rule that a name is used once.

**Ranks join only if they have the same launch, the same name, and have closed equally many worlds of that name. A process or a
launched rank that would use an id twice is refused, unless `COSCATTER_RESTARTS` has risen.** So a script whose cases nothing tells apart
fails in its first run without a fault, and is told to name them, where it used to work until a fault gave it a wrong sum.

| option | a rank that skips a case, or dies before the library is loaded | ranks with their own arguments | chosen |
|---|---|---|---|
| notes of each process, from which the next guesses its case ([before](bug-another-world-of-the-launch.md)) | wrong sum | join | no |
| every world must be named | refused | name it | no: breaks every program |
| the count of joins, carried from process to process of a script | wrong sum: that rank counts one too few | join | no |
| the id, with no record of its use | refused if the commands differ; else a wrong sum, and no healthy run shows the danger | name it | no |
| **the id, used once** | refused if the commands differ; else the script can't complete a healthy run | name it | **yes** |

## The problem

The worlds of a launch share a key and seeds. A process that follows a failure may be a restart, the script's next case, or its
first again. The old code guessed which from notes that each process left as it was loaded, called the join, joined and closed. It had 13 fields
for each case on the wire, a mark in `RLIMIT_LOCKS` for when the notes were denied, and six known issues, two of which gave wrong sums.
Each mended guess had brought another. This gave 11 as the first case's sum, where 2 is right:

```sh
coscatter run -n 2 -- sh -c 'python3 case.py 1; python3 case.py 10'   # rank 1's first case exits before its import
```

The root was that ranks with different commands could join. Then "rank 1 has an argument of its own" and "rank 1 is in the next case" are
the same to every observer. torchrun's `--rdzv-id` asks the user, and so do we now, but only where the commands differ or recur.

## What is in the name

| option | outcome |
|---|---|
| only `COSCATTER_JOB`, else the command | The first design. But a store records its job's name, and refuses another. A job of several programs would need one name to join, and a name for each to open its stores. So `COSCATTER_WORLD` goes first, and no store records it. |
| the command is the program and its arguments | A wrong sum that the notes had prevented: in `for c in 1 10; do COSCATTER_STORE=$c app; done` a rank dies before its first join, and its second case has an unused id. |
| add the store and the working folder | Machines may have their own, and a rank may restart on any disk. |
| **add them as far as the rank's script has changed them** | Sweeps by folder or store need no name. A wrapper that gives each rank a disk needs one, or `exec`. |
| add all that the script has changed in the environment | It would tell `INPUT=1 app` from `INPUT=10 app`. But `CUDA_VISIBLE_DEVICES=$LOCAL_RANK app` is in most wrappers. |

The script's first folder is the `PWD` that it was given. A test's launcher had a stale one, so a replacement that was started by hand got another name. `coscatter run` now mends it.
The subfolder of the store that `coscatter run` gave counts with `COSCATTER_JOB` too, since programs were told to keep their worlds apart by it.

A process that is started by hand knows no launch, and takes that of the first rank that it meets. Mixing the id into the key would be shorter, but such
a process could not make that key, and nobody could say why a join fails.

## What is counted

A process counts for each key, rank, size, set of seed ports and name. What does its join mean after a failed one, or a drop?

| option | outcome |
|---|---|
| the same world, as before | `for case in cases: try: with join() ... except: continue` passes for a restart, and sums two cases. |
| the next world | This was built first, and an outside check broke it: one rank tried its case again while the others gave it up, both counted 1, and the sum was 42 for 6. |
| **a refusal, unless `restarts` has risen** | The same rule as for a script's processes. A program that ends its worlds without a `close` must name them. |

The same check got past a refusal by a loop of tries: an unnamed second case was refused in try 0 and joined in try 1, so the healthy run went through, and one crash then
summed two cases. So a refusal now lasts for that name, in that process or script.

Worlds that resume each other on one named store had not counted, so that a program in phases could restart in any. Keeping that was considered, and
dropped: a sweep on one store looks the same. Such a program raises `restarts` for each phase, or names its phases.

## Where a use is recorded

| option | outcome |
|---|---|
| a file in memory for each rank, held by `coscatter run` | It was there, but serves one launcher of many, and costs a descriptor a rank. |
| a file named after the launch | A launcher's id for a job can recur, and the later job would be refused. |
| the same, and the session's leader | One system call, but under Open MPI the leader is the user's shell, so the files pile up. `setsid` escapes it. |
| the child of the nearest launcher that is known by name | Exact, but torchrun and others have no name to know them by. |
| the last ancestor whose environment has this rank's number | A launcher inside rank 0 passes for part of its own rank 0's script, which then gets another name than the other ranks. |
| the last ancestor that the launcher has given this rank and job | It needs no names, but misses a script that sets those variables itself. |
| **that child, or else that ancestor** | If that is the process itself nothing can follow, so `mpirun ./app` writes nothing. |

The record is an empty file in `/dev/shm`, since a case may set `TMPDIR`. It needs no room, and its name has a digest under the job's key, so nobody can take it first.
A script that can't make it does not join. Another user can bring that about by using up the inodes there, which before only stopped scripts whose ranks had different commands.

## Who waits

A rank with a script, or with an earlier join, that meets a running world of another name or a lower count waits until its join times out: the others may come to it.
Any other stops after 3 s. Ranks that are all still joining warn at once and wait, since none can know which is astray, and a stray process must not end a job.

## What no rule can lift

- Ranks that give one name are one world. If the cases differ only in their environment or input files, or share one `COSCATTER_JOB`, and a rank misses its first join in the script's
  very first run, its next case joins the others' first. Any run of that script without that fault is refused. The notes had caught this for a shared `COSCATTER_JOB` with other arguments, if the library was loaded.
- In one process the n-th world meets the n-th. Nothing shows that a rank has passed over one, or that its threads have raced.
- There is no record for ranks that are started by hand, or whose script is out of sight: in another container, or another user's.
- A rank that is a case ahead can stay so, if each of its waits ends just before the others come. That costs only time.

## Tests

`crates/coscatter-cli/tests/worlds.rs` and `worlds/cases.rs` run each situation with real processes, and `bootstrap/world_id/tests.rs` has the counting. Time was not measured.
