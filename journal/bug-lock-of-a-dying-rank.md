# Bug: a restart under Open MPI was refused a store's lock

**Found by** the outside check that opened this round.

**How it showed.** Once, at a load near 1,000.

**Cause.** Open MPI's `mpirun` returns before the ranks that it killed are gone. With four processes of 400 MiB that each held a lock, one lock was still held after it returned, in 3 of 3 tries. A process frees its memory before its files, and a successor waited only 5 s. That this is what happened at that load is an inference.

**Fix.** After those 5 s the successor looks the holder up in `/proc`, and waits on while it has been killed or is exiting, for up to 300 s (`store/holder.rs`). A living holder is refused as soon as before.

**Cost.** None in a start that gets its lock. A holder in another process namespace, or on another machine, can't be looked up.

**Tests.** `a_predecessor_that_is_slow_to_die_is_waited_for` in `store/holder.rs`. It failed without the fix.
