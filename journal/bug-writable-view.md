# A rank could make its view of a neighbour's pool writable

**Found by** the outside check, with `mprotect`.

**Cause.** The pool's file is passed open for writing, and only the mapping was read-only.

**Fix.** Once its owner has mapped it, the file is sealed with `F_SEAL_FUTURE_WRITE`. Kernels before 5.1 lack that, and stay as they were.

**Cost.** One system call at the join.

**Tests.** `a_neighbour_cannot_make_its_view_of_a_pool_writable` in `net/tests/pools.rs`, which fails without the fix.

**Later.** The seal [kept the pool from freeing its pages](bug-pool-keeps-its-pages.md), and a read-only descriptor has replaced it.
