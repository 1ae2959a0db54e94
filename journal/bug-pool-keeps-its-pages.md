# The pool never gave its pages back

**Found by** a review, which compared the size of the pool's file with what its rank had mapped.

**How it showed.** A round of mostly local writes gives up to half of the pool to [its tables](own-writes.md). Resident sizes fell, but the file kept the pages, and a control group would have been charged for them.

**Cause.** [A later fix](bug-writable-view.md) had added the seal that [the design](shared-pages.md) had rejected for this very reason. Under `F_SEAL_FUTURE_WRITE`, `MADV_REMOVE` fails with `EPERM`.
That error was ignored, and a second advice, meant for private pools, then unmapped the pages.

**Fix.** The seal is gone. Neighbours get a descriptor that is opened again read-only, so `mprotect` still fails. A pool knows the one advice that frees its pages, and an error of that is passed on.
If the kernel keeps them, as it does after `mlock`, the round sizes its tables again without that room, and so do all later rounds.

| MiB a rank: 4 ranks, blocks of 8e6 doubles, 2e7 local writes after a round of even ones | the pool's file | that and private memory, at their peak | `memory_bound_bytes` |
|---|--:|--:|--:|
| before | 120 to 124 | 334 to 340 | 873 |
| after | 74 | 290 | 873 |

The peak is of `RssAnon` and the file's blocks, read every 2 ms. Those are what a control group charges for, without the kernel's own memory. No control group was read.

**Tests.** `a_limit_frees_a_files_pages_or_else_fails_and_leaves_them_usable`, `a_pool_gives_back_pages_that_a_neighbour_has_read`, and `test_a_round_of_local_writes_frees_a_part_of_the_pool_or_does_without_that_room`.

**Cost.** A round that needs the whole pool again faults those pages in, as was intended. Without `/proc`, neighbours get the writable descriptor, and still map it read-only.
