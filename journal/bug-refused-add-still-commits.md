# An accumulation committed without the adds that it had refused

**Found by** adding from a `ThreadPoolExecutor` in Python, whose futures nobody read.

**Cause.** An `add` during another thread's raised a usage error, and left the round as it was. So did one with a missing argument, one within another, and one that Ctrl-C ended while its arguments were converted.
In Rust, C and Fortran every error of an `add` already failed the round.

**Fix.** Threads take turns, and wait without the GIL. One rule covers the rest: an `add` that raises anything marks the accumulation, and the next call fails its round. So does an end during another thread's `add`,
since adds that have not begun may follow it.

**Tests.** The last three cases of `programs/accumulate.py`.

**Cost.** With [the pins of its arrays](bug-resized-array-kills-its-rank.md), an `add` of one write took 10.7 to 12.4 µs instead of 9.4 to 9.7, in a debug build on a busy machine. No release build was timed.

**What stays.** A forked child's `add` is refused, and does not fail its parent's round. In C and Fortran, two threads must not use one accumulation at once.
