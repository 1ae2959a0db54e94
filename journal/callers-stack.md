# A caller turns the engine on a stack of the library's

**Decision.** Each world maps 512 KiB with a guard page. A caller that drives a brief round switches to it, by `corosensei::on_stack`.
Nothing asks any more how much stack the caller has.

| option | | |
|---|---|---|
| Drive only with 128 KiB free, by the C library's bounds, as before | A coroutine whose stack is a local array passes for its thread. | overwrites memory |
| No driving by callers | Each brief round takes two more hand-offs between threads: see [small rounds](small-rounds.md). | not built |
| Switch with `makecontext` | Each switch sets the signal mask by a system call, and musl has none. | not built |
| `stacker::grow` | It maps and unmaps a stack at each call. That alone took 8 µs here, before any page fault. | not built |
| `psm` | Only the switch, as an unsafe call. The mapping, the guard page, panics and valgrind would be ours. | not built |
| **One stack for each world, by `corosensei`** | A safe call, which carries panics back and tells valgrind of the stack. | built |

## The problem

[The first fix](bug-small-stack.md) guessed the free stack from the address of a local variable. Each guess had a counter-example: first an unlimited stack, and then a coroutine within its thread's stack.
A caller is promised that 32 KiB will do. `bindings/tests/test_coroutines.py` runs whole C programs in such a coroutine, and looks for the lowest byte that has changed.

| bytes of the caller's stack, over nine programs, bare and stored | least | most | cases that overflow, of 18 |
|---|--:|--:|--:|
| before, release build | 20,440 | 36,616 | 7 |
| before, debug build | 20,360 | 33,832 | 4 |
| after, debug build | 20,424 | 23,016 | 0 |

The overflow needs a brief round, so on a busy machine a case may pass without the fix. What is left hardly differs between programs, all of which join.

Only one thread drives at a time, so one stack is enough. Signals are blocked meanwhile, so no handler of the program's runs on it, but for those of faults.
The program's allocator, panic hook and log filter do, and had been sure of only 128 KiB.

## Cost

A switch and its lock took 15 to 27 ns, in five runs of a million. There is one for each wait, and not for each turn.
A lone rank's round of one write, as the median of 20,000 in a debug build, with the two builds taking turns under a load of 100 on 32 cores:

| | µs |
|---|---|
| before | 74.7, 56.1, 76.6, 78.8, 55.0 |
| after | 69.0, 71.4, 56.0, 64.1, 71.7 |

That shows no difference, and could show none of under a quarter. A world takes 516 KiB more address space, of which the pages that a turn touches become resident. A join that cannot map them says so.
Threads with small stacks and coroutines now drive too, where they used to leave the work to the engine's thread.

The crate has code for x86, ARM, RISC-V, LoongArch and 64-bit PowerPC. The library no longer builds for others, such as s390x, where it had never run.
A coroutine of under 32 KiB can still overflow, as in any C function.
