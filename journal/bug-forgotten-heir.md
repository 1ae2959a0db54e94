# Bug: a replaced process that woke in an epoch which nobody else had stored stopped the job

**Found by** the model check, with one voter, one other rank and four restarts.

**How it showed.** The log hands over to an heir, and only rank 1 begins that. It hangs and is replaced. Rank 0 crashes before it has stored the heir, and stores an epoch with the replacement, which dies.
Then the old rank 1 wakes, and all stop as *log lost*, though the only voter's disk is sound.

**Cause.** The new epoch took over the log that had named the heir, but recorded only the old epoch as its parent. So it passed for a rival of the heir. The running process's heir was chosen, and the voter's store looked like that of another history.

**Fix.** An epoch that takes over a log which names an heir records that heir among its ancestors (`commit/evidence.rs`). The woken process is then simply one that has missed an epoch.

**Cost.** One of the 64 ancestors, in such a recovery. No format changed.

**Tests.** The model's large case *handover: voters 1+1, bad 0, restarts 4 (old 1)* found the stop without the fix. So it did with a proposal, which now finds nothing in 44 million states, and is not listed. It was not staged with real processes, where rank 0 would also have had to forget the replacement.
