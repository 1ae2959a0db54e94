# Open: ranks that upgrade on one full network file system take each other's room

**Found by** a recheck of [the fencing of earlier releases](bug-unfenced-writers.md). It is a regression of that fix, which stays, since the bug before it lost data.

**How it shows.** With stores of 0.2.0 on a full shared disk, 5 of 10 starts of 8 ranks timed out, and so did their next starts. Nothing is lost, and with 2 MB free all resume.

**Cause**, by reading and from the files' sizes. A quick rank's reserve takes every free block, and keeps them though it stays incomplete. Among them is the room that a slower rank has just cut from its old file, which it can do only once.

An upgrade also needs a free inode for its new file. A timeout for lack of one was seen once, and has no test.

**No fix was tried.** A reserve that cannot be completed could give its room back, and none should be filled before the job has joined.

**Test.** `known_issue_a_part_of_a_reserve_keeps_the_room_that_another_rank_has_freed` shows the cause.
