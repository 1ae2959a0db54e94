# A second look at the stores, the launchers and the bindings

**Decision.** The fixes below were tried from outside, with real processes and debug builds, by a reviewer who had written none of them. One wrong sum was found and closed, and the list of
module systems' variables grew. Nothing else was changed.

| what | how it was tried | found |
|---|---|---|
| Stores of earlier releases | over 400 random jobs, written by real builds of all four | nothing new |
| A state file for each start | 180 races of real jobs over FUSE | nothing |
| An empty folder beside the old one | drawn at random among those jobs, for one rank or two | nothing |
| No `flock`, and `EINVAL` | injected by `strace` | nothing |
| Launchers | 48 command lines under Open MPI, MPICH, torchrun and `coscatter run` | no silent world of one; two new refusals |
| Module systems | 17 variables | 11 refused a join, and 2 still do: `_FOUND` and `_MODULE` |
| Signal handlers in Python | two ranks that skip failed steps | **a wrong sum** |
| Tuples, the GIL, the heap at unload | read, and their tests run against 152685a9 | nothing |
| The callers' stack | C and Fortran in a coroutine, forks, a panic, valgrind | nothing |

## An argument's own error that made no round

A Python call leaves out its round if a signal handler raises while the arguments are converted. A handler was known by its arguments alone: an integer, and its caller's frame.
So an array that loads lazily, and guards itself with `SIGALRM`, passed for a signal. With two ranks that write 1, 10 and 100, and skip a step that fails, the sums were 11 and 110.

| option | |
|---|---|
| Every `Exception` in a conversion is bad input | One rule, but a program's `SIGTERM` handler would come as the cause of a `RoundFailed`, and a retry would lose it. |
| Take the round, give it up, and raise the exception | The next call is cancelled, so a program that skips steps is a step ahead all the same. |
| Take the round, wait for it, and raise the exception | `begin` must not wait, and a rank that has heard the failure early is out of step with those that have not. |
| Ask `signal.getsignal` after the exception | A handler that uninstalls itself is missed, and a timeout that has not been removed counts. |
| **Note the handlers as the call begins, and count only their code, called with their own plain number** | Chosen. It adds 1.4 µs to a call that took 79 µs in a debug build. `signal.getsignal` would add 32 µs, so the module under it is called. |

An argument can still call the installed handler with a bare number and its own frame. That is `raise_signal` by hand, and counts as the signal.
A handler behind a wrapper written in C, other than `partial`, is no longer known. Its exception fails the round on all ranks, and is the cause of that failure.
All 21 cases of `test_an_arguments_own_error_takes_its_round_though_it_comes_with_a_number_and_a_frame` fail without the rule.

## Upgrades

One Python program ran on the modules of 6707c7e, 4922cfc, c5f75ab and 152685a9, with 1 to 6 ranks and 2 to 16 kept rounds. Each round drew its type, operation, components, first index, fill and
layout: dense, sparse, of 2^36 cells, uneven, or without writes, and where the release had them grids, patterns, complex and located values. Gathers and refused rounds came between.
A job had up to three lives, each ended by a close, a crash or a kill in mid-round. Each rank noted digests of `read`, `local` and `touched`, and the new build had to give the same, with the same faults.

The upgrade met a lost host, flipped bytes in blocks, three kills within 150 ms of its first write, or readable state files. The stores had been moved under the old release, copied and restored, restored in place, or left beside an empty folder.
Afterwards the old release was often started again, and jobs of three hosts or more lost another disk. Apart from that, each release wrote 64 kept rounds among 315 failed ones, with a result of 96 MB.

- **6707c7e destroys later stores**, as docs/restart.md warns. It has no check of formats, and takes the state for damaged. The other three refuse, and change no byte.
- The default stores of three old launchers resume by the command that each printed, under the old launcher or the new. The new library refuses the default store of a launcher that would delete it.
- Some ranks of jobs that were killed in mid-round never ended, in old builds and once in the new. The program exits at its first error and has no deadline, so the last rank probably had no majority to hear from. That was not confirmed. The stores resumed whole.

## State files

Three bindfs mounts of one folder stood for machines, each with a boot id of its own. A job of 1 to 3 ranks was frozen amid its rounds, and a second started elsewhere. At random times from the first new state file on, the first woke and the second was killed.
A third then had to find every round that either had been given, with its value. In 74 races the first job was of 152685a9. In 66 the second had committed.

- **A wrong guess.** A backup folder that two jobs were copied to has the `state-N` of the earlier beside the `state` of the later, and the higher name wins. But the blocks' labels stop that job, as at 152685a9.
- The first 75 races showed nothing, and are not counted: with one boot id, the second job took the stores for copies, and was refused.

## Launchers

They were nested in pairs, in process namespaces of their own, after `MPI_Init`, and with PyTorch's variables left over or copied. Two command lines that ran at 152685a9 are now refused, and told what to set. Both were left, since neither can be told from a split job:
`mpirun -n 1` in a container that hides its daemon, beside a `WORLD_SIZE` of 8; and a rank that unsets Open MPI's variables but not `PMIX_RANK`.
`mpirun -n 2 coscatter run -n 1` is two worlds of one, as it was. Ranks that differ by `--local_rank` need `COSCATTER_WORLD`, and say so when their join times out.

`COSCATTER_ROOTDIR`, `_LIB64`, `_SHLIB`, `_DOC` and five more are now passed over. Slurm, Flux and Cray's launchers were not run again.

## The callers' stack

Whole programs took at most 26,152 of the 32,768 bytes that a coroutine is asked for, with traces, recordings, lazy binding and names as seeds. Forks beside 20,000 rounds were refused their calls, and none hung.
A panic on the library's stack gave a whole backtrace and an internal error. valgrind reported no error, and AddressSanitizer none. ThreadSanitizer warns 90 times; the library was not built for it, and 152685a9 was not compared.

## The tests

Each test that these changes deleted or changed was read beside its replacement, and is as strict, but for three:

| test | what is lost |
|---|---|
| `a_successor_that_is_vouched_for_needs_no_room` | It has no replacement. Without `COSCATTER_FENCED`, only making room ends the wait on a full network disk. No data is lost. |
| `whoever_locks_a_state_that_others_could_read_does_not_keep_its_rank_from_starting` | It allows an empty new state file before the first save. |
| `test_the_import_leaves_the_gil_on`, which is new | It can fail only under a free-threaded Python, and CI has none. |

Against 152685a9, 212 tests of tuples fail, 7 of coroutines, 3 of unloading, 1 of the GIL and 4 of launchers. A test also fails for each of these, taken out: the listing after a save, `EINVAL`, the words on locks, and going on beside an unused store.
