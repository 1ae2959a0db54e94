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

## Layouts

**How it showed.** Under the same `mmap`, making a layout of 8,192 boxes aborted the process, in any language.

**Cause.** Its tables, the bindings' copies of the boxes and a halo's lists of them could not fail. Each box and each patch of the lattice was an allocation of its own, which used up the heap's reserve.

**Fix.** Those lists are flat and fallible (`coscatter-base/src/lists.rs`), and the bindings convert one box at a time. The call gives *no memory*, and so does an `open` that must make the stored layout.
`world.grid` fails its next round as *out of memory*.

**Tests.** `test_a_layout_without_memory_raises_and_is_made_once_there_is_room` and `test_a_layout_without_memory_is_an_error_in_c`. All their cases abort without the fix.
A tester then found that Python's `Layout.boxes` panicked: `test_a_list_of_boxes_without_memory_raises`.

## A grid that failed on one rank alone

**Found by** the check of the promises against the fix above, which at first left this gap so as not to renumber the rounds of existing programs.

**How it showed.** A rank that lacked memory after the last gather of `world.grid` got *no memory*, while the others had their layouts. That breaks promise 26.

**Cause.** The layout is made from what the gathers give, so no round came after it.

**Fix.** The call always ends with an empty gather, which a rank without its layout fails as *out of memory*. Bad boxes already failed such a round.

**Cost.** One more small round for each `world.grid`, so every later round has a higher number than in 0.2.0. The time was not measured.

**Test.** The case `crossed` of `test_a_layout_without_memory_raises_and_is_made_once_there_is_room`, which failed five times of five without the fix.
The sweep over 32,768 plain boxes never reached the gap, probably since their layout fits in what the gathers have freed. With 131,072 it did, after 12 s. Slabs that cross need large tables for few boxes.

**Tests that changed.** Those that stage a doubt of a grid's last round now stage it in the new one. The chaos client records two rounds for each grid, and calls it again after a doubt of the first.

## Still open

A library cannot choose a Rust program's allocator, and Rust's small allocations cannot fail. With the system's, memory that ends in the middle of a turn still aborts the rank. `coscatter::Allocator` avoids that.
Stable Rust has no hook for a failed allocation, and `Box`, `BTreeMap` and `raft` have no form that can fail, so we know of no fix. `known_issue_a_rank_on_the_systems_allocator_survives_the_end_of_its_memory` shows it.

Rust's `Layout::blocks` and `Layout::ranges` have no error for it, and panic without their 8 bytes a rank.
