# A rank aborted when its memory ended short of any limit

**Found by** reading, as [what the limits' check left open](address-space.md). A preloaded `mmap` then showed it, which fails from the nth large mapping on, for each n.

**How it showed.** "memory allocation failed" in a sparse scatter, a checkpoint, a read, `shared` and the making of a halo. A halo or an allreduce that did notice the lack called it *bad input*.

**Causes.**

- The engine knew of a shortage only by the limits. Without one, it went on with its round, and the blocks and buffers that could have failed cleanly used up the heap's reserve.
- Slabs of payloads are never freed. So each shortage left less of the reserve for the next.
- A halo listed the indices along each axis of an overlap, in a vector that could not fail.

**Fix.** The heap notes that it was refused memory, and revokes the turn's allowance at once. From then on a trial mapping says whether there is room, and the round fails as *out of memory* if not.
Once there is room the reserve is renewed. Under `vm.overcommit_memory=2` each turn makes that trial, with any allocator. The halo counts in place of its list.
Halos and allreduces now fail as *out of memory*, and `World::halo` gives *no memory*.

**Cost.** 8 MiB more of address space after a shortage. Under strict overcommit, two system calls a turn, and a round needs 12 MiB free beside a sixteenth of the budget. Not measured.

**Test.** `test_a_call_gives_the_answer_or_the_cause_wherever_memory_ends_without_a_limit` in `bindings/tests/test_shortages.py`. Four of its nine calls aborted without the fix.
Sweeps by hand covered 17 calls, with one to four ranks and up to eight times the input. None aborted, but the longest were cut off after 40 s.

**Not run:** strict overcommit itself, which is a setting of the whole machine.

## Still open

A library cannot choose a Rust program's allocator, and Rust's small allocations cannot fail. With the system's, memory that ends in the middle of a turn still aborts the rank. `coscatter::Allocator` avoids that.
Lists with an item for each rank or box, which a caller's thread makes for a layout, cannot fail either: `test_known_issue_a_layout_without_memory_raises`.
