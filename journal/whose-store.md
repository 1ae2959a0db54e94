# Whose store it is, and when it is worth keeping

**Decision.** A store records its job's name, and refuses any other. `coscatter run` keeps its default store whenever
a job could resume from it. A world that joins from a communicator is bare unless a store or a durability is named.
Every published time says where its stores were.

All four came from a review that used the library as a newcomer would. Our own checks missed them for one reason: they
test the promises under faults, with one program, on stores that the test names. These bugs were in the defaults.

| bug | why no check had caught it | now held by |
|---|---|---|
| Another program resumed a job that it found in its folder, and was handed that job's results. | Every test ran one program on each store, and resuming was the result that it wanted. The settings page even described it. | `another_program_is_refused_a_jobs_store_and_is_told_how_to_resume_or_start_afresh` |
| `coscatter run` removed its default store after a crash. | The launcher's tests asserted just that, as "nothing is left behind". Their ranks are shell scripts, which commit nothing. The chaos test passes `--store`. | `a_job_that_committed_and_did_not_close_keeps_its_store_and_the_printed_command_resumes_it` |
| A communicator's world paid for a temporary store that no later job could find, and that stayed after a crash. | No promise was broken, and no test looked into `TMPDIR` after `mpirun`. | `a_communicators_world_that_names_no_store_is_bare_and_says_so_once` |
| The README compared our default with MPI, and did not say that the stores were in memory. | The race had `/dev/shm` built in, and its output was silent about it. The caveat was two links away. | Each run prints the medium, and the plot copies it. |

Each of those three tests failed before its fix. In the first, the second program printed the first one's count, plus one.

## The name

| what names a job | verdict |
|---|---|
| its key | New at each `coscatter run`, so nothing could ever resume. |
| a hash of the program | A rebuild after a crash is the usual reason to resume. |
| its whole command line | A restart often changes an option, such as the number of steps. |
| **the file name of the program or script, or `COSCATTER_JOB`** | Survives rebuilds and moves. One program on two inputs still shares a name, so rank 0 says when it resumes. |

Python programs share an interpreter, so the binding names them (`_job.py`). At first it took `sys.argv[0]`, and we wrote down that some would share a name.
A warning in the journal protects nobody: ten of eleven ways to start two programs had the second resume the first.

| started as | was named | is named |
|---|---|---|
| `python -c CODE` | `-c` | by a digest of the command line, less the program's own arguments |
| `python -m first.main` | `main.py` | `first.main`; by a digest too if it joins while its package is imported |
| `python .`, `python __main__.py` | `python` | by its folder |
| standard input, a prompt, a notebook | `-`, `python`, `ipykernel_launcher.py` | not at all |

| for a program with no name | verdict |
|---|---|
| a random name | Each rank would record another, so no one setting could resume the job. |
| a name from the key | A key file recurs, and two programs would share it again. |
| refuse to join with a store | Breaks first runs, which can do no harm. |
| **record `unnamed`, and resume only if that is asked for** | A restarted rank is refused too, and is told what to set. |

Other interpreters that call the C API still share one name each, which the library cannot tell from a program's.

The name is each store's own affair, and no term of the protocol. A job starts only when all ranks have joined, so one refusal stops
it, and ranks of one job may still be different programs. Two rules keep the check from costing a restart:

- **A store with no history has no owner.** Otherwise a wrong start would claim each empty disk, and lock the right job out of it.
- **A store that has lost its name is only read, until the core's first write.** A rank may restart with any disk (promise 9), so it cannot be refused.
  The first write comes after all ranks have answered the recovery's membership check, so every other store has accepted the name by then.
  At first the name was written on opening. A stranger that the others refused then owned that store, and the right job was advised to remove all its folders.

| for a lost name | verdict |
|---|---|
| put off the name alone | Opening also rewrites the state, sets unfinished blocks aside and removes spare files, so a refused job would still change bytes. |
| put off those writes for every store | One rule fewer, but a disk that cannot be written would no longer fail `World::join` at once, with its cause. |
| make the name a term of the protocol | Ranks of one job could no longer be different programs. |
| **put off all writes, for such a store** | If they fail then, the save fails, and is tried again as any is. |

What is left: a stranger with the job's key that restarts *only* that rank, into the running job, is taken for it, as it would be on an empty disk.

## What the launcher keeps

The launcher must learn "committed something, and did not close" after any end, its own SIGKILL included.

| way | verdict |
|---|---|
| the exit code | A program can fail after `close`, or exit with 0 without it. |
| decode the saved log | A machine with no voter may not have the last outcome. |
| a mark written at the first commit | A rank can die between the commit and the mark, and then the results are deleted. |
| **a whole block, and no mark of a close** | Blocks are synced before a commit, so every error keeps too much and never too little. It costs one sync at `close`, and none in a round. |

So a job that dies in its first round, after a block was sealed and before the commit, keeps a store with nothing to resume.

The test that kills the launcher once timed out under load, and it was right. Without a launcher the supervisor gave its output thread
at most 2 ms, so that a stalled reader could not keep it alive. The command to resume is that thread's last line, and was lost whenever the thread was late.
Now it waits for `--grace`. `the_command_is_printed_after_a_kill_of_the_launcher_though_the_output_lags` makes the thread late on purpose, and failed before.

The line about resuming comes from rank 0 and not from the launcher, since only recovery knows the round. So `mpirun` shows it too.
The price is that on several machines only rank 0's launcher prints it.

## The communicator

Giving such a world a key that recurs would make its store findable, but two halves of one program would then share it. So it is bare.
The ranks settle that in their first allgather: if any one names a store or a durability, the default stays *stored* for all.

**Others of this kind.** A world of one with no key has a random one, so its store could serve nobody, and stayed after a kill. It is bare too.
It does not warn: no call's answer changes, and the warning would greet every first example. `coscatter bench` names its durability, so it still measures what it prints.

A plain join under `mpirun` or `srun` stays stored, and can still leave a temporary store. There the store has two documented uses: where `srun` leaves the
others running, they read a dead rank's block from its copy, and a rank that a script restarts within the same step finds its store.
[settings.md](../docs/settings.md) says what to remove.

## The figures

With stores in memory, a stored step took 1.03 to 1.36 times a bare one (16 ranks, 1e7 writes each). On a disk the review measured 1.6 to 2.
The README's "1.2 times" was also less than the table beneath it, whose largest ratio is 1.31. `STORES=FOLDER bench/run ...` now measures either.
