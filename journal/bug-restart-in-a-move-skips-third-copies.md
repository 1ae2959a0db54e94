# Open: a restart lets a move go on without third copies

**Found by** an outside test of drains on a slow link, in 4 of 4 runs.

**How it shows.** A rank that stays restarts on its store while a drain's third copies are fetched. The successors then join at once. If a host is lost before they have fetched their blocks, no spare takes it over: "no holder of rank N's blocks answers".
The job waits, though the drained host's disk has those blocks. Nothing is lost.

**Cause,** by reading. A deputy has its terms in memory only, so its next process answers the roll call at once. And a term ends if the holder that stays is another process, even on the same store.

**Two attempts failed.** In both, a voter revoked a drain or a return whose successors were on a roll call beside a restarted rank, and did not answer until the lease was given back. The move was then to be made again.

1. A voter that had promised any epoch, or was sealed, did not do so. That passed among three hosts of one rank. With two ranks each, a drain still joined beside the restarted rank.
2. Only a promise to the successors' stores exempted it. All drains passed, but in a return of host 0, with two ranks each, the job never committed again. That was not traced.

Neither was kept, since half a rule would cancel moves and still leave the hole.

**The move of a slow host does give way so.** Any other new process on a roll call revokes it, as a deputy's refusal would, unless the voter has promised the successors' epoch. Nobody has asked for it, so it is not made again at once.
A sweep showed one more need: old processes that had not yet heard of their ended successors seemed lost, and a spare took them over without third copies. They are now left alone for as long as the lease would have lasted.

An operator's drain or return is still open. By reading, the same rule could repeat one without end if some of the program's ranks end at every *restarted*.

**Test.** `known_issue_a_host_is_not_taken_over_that_is_lost_after_a_rank_has_restarted_during_a_move`.
