# Bug 40: Python's copies passed the memory bound

**Found by** the review that opened this round.

**How it showed.** A `read` or a callback of 20 million cells took twice the bound. And the plain copies of `local` had been left out of promise 15.

**Cause.** Indices were widened all at once, as in Fortran's read. A block under 2 MiB lay on the heap, where no copy can share its pages.

**Fix.** Indices are lent in their own type. In a Python process, blocks from 32 KiB on are mapped, and small ones have files of their own for their copies. Promise 15 no longer leaves the copies out.

**Still open.** `local` is a plain copy of a block that gets no file: under `ulimit -f`, under 32 KiB, under 2 MiB with fewer than 1,024 descriptors, or beyond 70 held results.
Linux has copy-on-write within a process only for files. Not tried: closing each file once it is mapped would lift the limit of 70, but a program that keeps every step's result
would then use up the kernel's mappings; giving NumPy the block itself would break promise 3.

**Cost.** Up to 70 more descriptors in a Python program that holds many small results, and a few system calls for each `local`; not measured.

**Tests.** `test_indices_are_not_copied_beyond_the_memory_bound` and `test_the_locals_of_small_blocks_stay_within_the_memory_bound` in `test_python_arguments.py`, which fail without the fix.
`test_known_issue_locals_stay_within_the_memory_bound_under_a_limit_on_files` is expected to fail.
