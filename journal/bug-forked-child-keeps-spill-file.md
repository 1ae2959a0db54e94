# A forked child kept the room of an accumulation's scratch file

**Found by** reading.

**How it showed.** A Python program forked while an accumulation had sums on disk. After the round and the close, its child still held 20 MB of the store's disk.

**Cause.** The file has no name, so its room is freed with its last descriptor. A child that is forked during the round, and does not `exec`, has one.
We see no way to a wrong sum: the child never uses it, each round has a new file, and each record has a checksum.

**Fix.** The store's thread cuts the file to nothing before it closes it.

**Cost.** One system call for each round that has spilled. The child still keeps an inode.

**Test.** `test_a_forked_child_keeps_no_room_for_the_sums_of_a_round_that_has_ended`. Its program showed the 20 MB without the fix.

## What stays

A rank that is killed in that round cuts nothing: `test_known_issue_a_forked_child_keeps_no_room_for_the_sums_of_a_killed_rank`.

Closing the file in the child, as sockets are, would cure that too. It was weighed and not built: the file would be opened and closed under the lock that every socket needs,
so a hung disk would get its rank named as *unreachable* in place of *disk*.
