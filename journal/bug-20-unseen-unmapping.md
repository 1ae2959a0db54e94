# Bug 20: blocks were unmapped unseen by MPI's registration cache

**Found by** the review that opened this round.

**How it showed.** UCX's hook was not told when a block from `local` was unmapped. On an RDMA network a later buffer at the same
address could then have been sent from the old pages. That wrong data is only suspected: there was no such card to try.

**Cause.** rustix makes its system calls itself, and MPI listens at the C library's `munmap`, `mmap` and `madvise`.

**Fix.** All mappings of the core go through the C library (`model/mman.rs`), also the `MAP_FIXED` that moves a block into a file.
The rings already did. rustix's feature `use-libc` would have changed every system call, in the user's other crates too.

**Cost.** MPI's hooks now run on the library's threads. Not measured.

**Tests.** `a_block_is_unmapped_by_way_of_the_c_library` in `bindings/tests/test_hosts.py`. It failed without the fix.
