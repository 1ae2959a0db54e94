# Fortran's `begin`, Python's `local` and Python's signal handlers stay as they are

**Decision.** One rule was proposed for the bindings: what outlives a call has one owner. Only its part on stacks is [built](callers-stack.md), since only that overwrote memory.
Each other part would break programs or weaken a promise, to close entries that end in a clear error. They were weighed, and not built.

| option | what it closes | what it costs | |
|---|---|---|---|
| A caller drives on the library's stack | a coroutine's overflow | 15 to 27 ns a wait | built |
| Fortran's `begin` takes allocatables by `move_alloc`, and `wait` gives them back | a large round that is refused because gfortran has freed its copy; the checksums, and their 25 to 50% | A `begin` of a static array, a section, a pointer or a plain dummy no longer compiles. Nor can a program read its arrays while the round is open. | not built |
| Python's `local` is a plain copy, outside the bound | three ways to *no memory* under limits on files and mappings | It doubles a vast block, so a program that fits its promised bound today can be killed. | not built |
| Every Python collective takes a round whatever is raised, and raises the original exception | a handler's exception that comes as the cause of *bad input*, or is lost beside a bad argument | A bad argument no longer raises `RoundFailed`, so `except RoundFailed` takes the other ranks down one path and this rank down another. | not built |
| The same, but only what looks like a handler's is raised as it is | a wrong guess could no longer leave out a round | The call must wait for the round's failure and hide it, which may be a restart. If it leaves the failure to the next call, a program that skips failed steps is out of step all the same. | not built |

## What the remaining entries do

| entry | how it ends |
|---|---|
| [gfortran frees its copy under a large open round](bug-08-fortran-components.md#a-copy-that-is-freed-under-an-open-round) | The round has the writes as they were at the `begin`, by a CRC-64, or fails on all ranks. |
| [A few items from `pack`](bug-08-fortran-components.md#an-allocatable-that-pack-had-made-was-refused) | The round fails on all ranks. |
| [Names that gfortran misreads](bug-08-fortran-components.md#what-no-library-can-mend) | Wrong numbers, which the program's own code gets too. The call is given the very bytes of a valid one. |
| [`local` under limits on files](bug-40-python-copies.md#limits-on-files) | *No memory*. The round is whole, and `merge_into` and `read` give it. |
| [A handler that has left no trace](bug-calls-out-of-step.md) | The round fails on all ranks, which stay in step. |
| [A daemon thread in a call at the end](bug-daemon-thread-at-exit.md) | The process aborts, which is a crash like any other. |

An argument's own error could still pass for a handler's, and so make no round. [A second look](second-look-stores-and-bindings.md#an-arguments-own-error-that-made-no-round) closed that.

## Weighed again

None of these was built.

| entry | idea | why not |
|---|---|---|
| `local` | Give the block's own pages, protected against writes. | `np.add.at` ignores the read-only flag, and would crash the rank. |
| `local` | Shared memory that needs no file or descriptor. | Linux maps it only shared, so a write would change the block. |
| `local` | Lend the copy the bound's room for a round's work. | The program keeps it through the next round, which needs that room. |
| a handler without a trace | Wrap the installed handlers during a call. | `signal.signal` replaces flags that the program or MPI has set, and an argument's own code would see the wrappers. |
| a helper's large `begin` | Spool the input to the store before the return. | Every large `begin` would wait for a disk, and a bare job has none. |
| floats that change size in mid-round | Take them, in place of *bad input*. | Their digits would exceed the planned tables. Only an input beyond the pool is refused so, and the checksums of its passes refuse any change already. Promise 19 has always allowed either. |
