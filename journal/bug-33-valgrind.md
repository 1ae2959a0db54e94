# Bug 33: every program crashed in the join under valgrind

**Found by** the review that opened this round.

**How it showed.** SIGSEGV at the first reading of the clock, with valgrind 3.19 on Linux 6.4 or later.

**Cause.** rustix asked the kernel for the auxiliary vector, and followed it to a vDSO that valgrind had unmapped.

**Fix.** rustix's feature `use-libc-auxv`, which asks the C library instead.

**Cost.** The bindings' tests now need valgrind.

**Tests.** `test_a_program_runs_under_valgrind` in `bindings/tests/test_hosts.py`: three ranks on two hosts, and memcheck must be silent. It failed without the fix.
