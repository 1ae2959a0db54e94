# Living in the caller's process

**Decision.** The library takes nothing for granted about the program around it. It records how each rank counts cells, reads an
input through plain slices and each index once a pass, advises only its own mappings, and closes its sockets and lock in a forked child.

Five bugs led to this. A review from outside found them at 6707c7e, after 7,756 injected faults had shown nothing. They have one cause:
every checker's caller was well behaved. Faults struck machines, links and disks, and never came from the program itself.

| bug | why no check had caught it | what holds it now |
|---|---|---|
| `read` ignored `first_index` | It was documented so, and the tests of Python and Fortran asserted the wrong answer. The simulator drew first indices, but read below the API. | `a_result_counts_cells_as_its_scatter_did…`, and a case in each language |
| A changed array committed a mixture, and a changed index could end the rank | Rust's types forbid the change. The one test swapped whole inputs between two quanta of work, never within one. | `arrays_that_change_under_a_round_crash_and_hang_no_rank` |
| `madvise` on the heap | No answer was wrong, and the tests of memory weigh only what is resident. | `advice_ends_with_the_block_that_it_was_for` |
| A forked child kept sockets and lock | The one test of `fork` waited for its child to end. The outside check listed forks as not covered. | `a_forked_child_that_outlives_its_rank…`, and chaos seeds from 14000000 |
| The caller's `Drop` on the engine's thread | Inputs in tests were `Vec`s and `Arc`s. One test even used a panicking `AsRef` as its way to break the engine. | the other tests in `end_to_end/inputs.rs` |

## Where a first index is kept

`open` must know it after a restart with an empty disk, and ranks may differ, as when C and Fortran programs share a job.

| option | |
|---|---|
| In the `Spec`, equal on all ranks | Simplest, but refuses mixed jobs, which worked and had a test. |
| An argument of `open` | A caller who forgets it gets the neighbours' values again. |
| In the log's record, run-length encoded | Built first: it rides on the votes, with no new message. But the saved state has a fixed size, so more than 8 runs failed the round. That refused calls which had worked, and the simulator's workload had to be narrowed to pass. |
| In the record, a bit for each rank | 128 KiB with 16,384 ranks and 64 kept rounds, where the state has 60 KiB. And it knows only 0 and 1. |
| **With the block, as the last record of its file** | A rank needs only its own, and only while its block exists. No limit. It costs each rank one small message in a stored round, and none in a bare one. |

The owner tells its partner when it calls, so the word is there long before the last piece. The partner does not seal the copy without it, and so
does not vote. The simulator draws a first index for every rank again, and its judge now compares that of each block, also after `open` and restarts.

## Arrays under a round

| option | |
|---|---|
| Copy the input | Doubles the largest thing in memory. |
| `mprotect` | It covers whole pages of the program's heap, and turns a mistake into a crash. |
| A checksum before and after | Two more readings of the input, and blind to a change that is undone. |
| **NumPy's writeable flag, and a warning at the call elsewhere** | Free, and the error comes at the line that writes. |

The flag is cleared on the array, and on those that it views entirely, as after `ravel`. A slice leaves its base alone, or double buffering would break.
Holders are counted, since rounds often share their indices.

We had thought that a changed index was harmless, because lookups clamp it. The new test ended a rank on its first run: `u64` indices were
used in place, and the route lookup read each twice, so a change in between underflowed. They are now copied a chunk at a time, as all other types were.

## Advice

`Mapping` is an anonymous mapping, and the advice is its method. Freeing is `munmap`, so `MADV_DONTNEED` is gone. Small arrays stay on the heap,
unadvised: blocks and accumulators below 2 MiB, which the allocator can hand to the next round without page faults, and staging below 32 KiB.

## Forks

| option | |
|---|---|
| `O_CLOFORK` | Linux lacks it. |
| `fcntl` locks, which a child does not inherit | They do nothing for sockets, and don't keep two worlds of one process apart. |
| Watching peers by `pidfd` | Only within a host, and the child would still hold the ports. |
| **`pthread_atfork`, with a registry of descriptors** | One uncontended lock for each socket that is opened or closed. |

With `cargo xtask chaos --testbeds 3 --seed 14000000`, whose timeout is 10 s:

| | kill until refusal | restart |
|---|---|---|
| before | 10.5 s at the median | failed on the store's lock in both stored jobs |
| after, in 54 kills | 0.51 s at the median, 0.90 s at most | the next commit 0.35 s later at most |

## The caller's code

`begin` takes the two slices once, on the caller's thread, and `Pending` keeps their owners until `wait`. A `Pending` that is dropped early can
neither wait for other ranks nor free what is being read, so it starts a thread that drops the input later. A list to be emptied at the next call would
need no thread, but an input that holds the last handle on its world would then never be freed. The price is that an input lives until `wait`.

The program's `tracing` subscriber still runs on the engine's thread, as do its allocator and its panic hook. Events could be passed to another thread, but
`tracing` also calls every subscriber when a thread first meets a log statement. Promise 19 names the three.

## The floating-point mode

**Every thread of ours, and every call that computes with floats on the caller's, runs in the default mode**, and gives the caller's back with its flags.
The engine had done so from the start. `merge_into` came later and did not: it died of SIGFPE under `gfortran -ffpe-trap=invalid`, since its vector loop computes
all lanes and then selects, and with subnormals as zero the max of two of them was 0.

| option | |
|---|---|
| Mask the untouched lanes, and compare as integers | Mends max and min. A sum still rounds as the caller does, and traps on its own overflow. |
| Add in software | Any mode, but no vectors. |
| **`fesetenv` round the work** | One rule, at a fixed cost for each call. |

Testing with *every* trap on, the inexact one too, finds any arithmetic at all. The others of this kind were the reading of sizes and times in settings, the seconds in
statistics, a deadline's comparison with zero, and Python's narrowing of a fill to 32 bits. So in C, and thus Fortran, the wall that catches panics sets the mode for every call.
The guard became a function that takes a closure through `black_box`: the compiler knows nothing of modes, and may move arithmetic across a guard's constructor.

## Writes through a result

**Python gets a copy-on-write view of its block, never the block.** We had trusted NumPy's read-only flag. `np.add.at` ignores it, as does compiled code, and after
`np.add.at(result.local, [0], 40)` another rank read 42 for 2.

Times are processor milliseconds for 3e7 doubles, an eighth of them touched, in a world of one: the median of nine steady rounds, in two runs on a busy virtual machine.
Each round takes `local`, sums it and drops it.

| option | the three steps | |
|---|---|---|
| The block itself, as before | 12 to 13 | Wrong. |
| A subclass that refuses `at` | | `np.asarray` undoes it. |
| A mapping that cannot be written | | Turns the mistake into a crash. |
| A plain copy | 18 to 31 more | Each held result takes its memory twice, beyond promise 15. |
| A private mapping of a file in memory, in small pages | 43 to 70 | Our wrong guess: faulting the pages in and unmapping them costs more than the copy. |
| **The same in huge pages** | 15 | `local` itself takes 0.1. The first use of an array takes 170 to 210, to move it. |

Linux has copy-on-write within a process only for files. So the first copy moves the array into a `memfd`, two MiB at a time and under its readers, at the same address.
The recycler then hands it on as it is: a steady job moves its five or so arrays once, and a program that takes no copy has no file. `MADV_COLLAPSE` gives the huge pages;
before Linux 6.1 the row above applies. The gain is for large blocks. At 8 MB, which fits the cache, the view adds 0.4 ms and a plain copy would add 0.3, so there it only saves the memory.
A block under 2 MiB is simply copied (0.03 ms for 800 KB). One with few values among zeros is spread into fresh pages, as its slice would have been.

A file's pages are shared with a forked child, and the parent would write a later round into them. So **an array that was in a file at a fork is never recycled**, and a program that forks
in every step pays for a move in every step. We first counted forks in the handlers that close the sockets. A world of one has no sockets, and
`a_child_keeps_its_results_while_the_parent_goes_on` showed its child the values of a later round. The count now has handlers of its own.

C and Fortran still get the block itself, C as `const`. Fortran has no read-only pointer.

## Locks at a fork

**Nothing in a block waits for a thread of another process.** A child hung in `local` in 17 of 400 forks, because the engine had been serving a read under the block's lock.

| option | |
|---|---|
| Take every block's lock in `pthread_atfork` | A fork would wait while another thread fills gigabytes, and the engine behind it. |
| Never free the packed values | No lock, but a sixteenth more memory for each block. |
| **Only try the lock, and let the last reader free them** | A reader is refused only once the dense array is there, and then needs no lock. A child may keep the packed values. |

There were three others of this kind. The lock of the thread that makes the slice now holds its process id, so a child takes it over and begins again. `OnceLock` has a state
in which others wait, and gave way to one atomic pointer. And Python's `Pending` is locked while a thread waits for it, so a child is now refused before it locks. `tests/forks.rs` of the core
forks while another thread reads or makes the slice, and both of its tests hung before.
