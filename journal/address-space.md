# Running out of address space

**Under a limit, the engine reads how much address space is left before each turn.** If that is less than a turn can need, it gives up an emergency reserve and votes *out of memory*.
A rank that finds out while joining tells the seeds, and all who are joining stop with its cause.

| option | why not |
|---|---|
| Make every allocation fallible | Weighed. `Box`, `BTreeMap`, `Bytes` and `raft` have no such form. |
| An allocator of our own, which frees a reserve when one fails | Weighed. A library cannot choose the allocator of a Rust program. |
| Ask for the whole memory bound at the start of a round | Weighed. It counts blocks as dense, and would refuse the sparse rounds that work today. |
| A trial mapping at each turn | Weighed. While it lasts, it can make the program's own allocation fail. Used only while joining, and [where no limit can be read](bug-memory-ends-unseen.md). |
| Check at each turn, and no more | Built first. A block that only just fitted left nothing for the rest of that turn: 3 of 24 jobs aborted. |
| **That, and an allowance for the turn's fallible allocations** | Built. None of 12 longer jobs aborted, in 30,000 rounds. |

## In a round

Blocks and accumulators were already fallible, and we took that for enough. With 1 MiB left and `MALLOC_ARENA_MAX=1`, it is a buffer of some KiB that fails, and Rust aborts.
Without that setting each thread has 64 MiB set aside, which hides the fault for a while.

A turn needs a sixteenth of the budget free: the shares of the partition buffers and of scratch space (`Terms::turn_bytes`). What lies beyond is its `Allowance`, a thread-local count,
since the core can ask the kernel nothing. The reserve is 4 MiB that are mapped and never touched. It is what lets a rank with *nothing* left still dial, vote and hear the outcome.
Limits are read at each call and every millisecond of turns, and `/proc/self/statm` only if there is one.

The jobs in the table had up to 4 ranks and budgets of 9, 32 and 256 MiB. In each round, of 2^10 to 2^20 writes a rank into 2^14 to 2^24 cells, one rank had a random amount left, of up to 6 to 48 MiB.
About half of the rounds committed. `a_block_that_only_just_fits_leaves_room_for_the_rest_of_its_round` keeps the case that they found.

Pools are mapped when a link is first needed, which may be long after the join. A rank that had lost the room by then was *unreachable*. It now fails the round as *out of memory* too.

## At the join

There was a check for room for the host's pools, with a good message. **It came too late:** it ran when the epoch began, and beginning one needs the very links that could not be made.
So under `ulimit -v 700000` all 8 ranks of a host ended with `JoinTimeout`, and its advice to check the seeds and the key.

The check now runs as soon as a roster is known, or a link fails for want of room. The rank then *withdraws*: it takes no further step in the recovery, and posts its cause to the seeds, since posts need no pool.
A seed answers each hello with that cause, as it does when settings differ. It stays for 2 s and 2 ms a rank, because the ranks of a large job greet it seldom. Too low a limit on descriptors goes the same way.
A running job ignores a withdrawal: to it, that rank is still away.

## What is left

- A rank that cannot map its *own* pool, or start its threads, has no engine to speak with. It gives the cause, and the others time out and name it.
- [Memory that ends short of any limit](bug-memory-ends-unseen.md) can still abort a Rust program that has the system's allocator.
