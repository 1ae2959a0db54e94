# Open: a takeover stops if its host was lost just as the ranks of a drain joined

**Found by** the simulator, in one of 1,000 seeds of `--fault-mix moves --checkpoints`: 700753 at 3d07bb6e.

**How it shows.** The drain's successors have saved a promise, and no epoch has begun. Another host dies. The drain [gives way](bug-two-leases-replace-most-voters.md), the old ranks restart, and a spare takes the lost host.
All those processes then stop as *stores missing*. Nothing is lost.

**Cause,** by reading. A recovery that was cut short needs a quorum of the voters after it too. That lacks both the successors' stores and the lost host's.

**No fix was built.** It would not help to let such a move go on. The log's last entry names the next epoch and is undecided, so a start needs a quorum of both. Of three hosts, that takes the old store and the new one of the same rank.
Either of them could otherwise go on with the lost host. So the successor must give its word, which was only designed:

1. A voter that has promised that epoch tells no launcher of the revocation before it has asked the successors to *withdraw* up to its own promised number.
2. A successor agrees if it has begun no epoch and promised no higher one. It drops the attempt and saves that number. Its store never again counts in a quorum up to it.
3. The voter remembers that in memory, and counts the store as found. It does so only in the named epoch's quorum, and only while no store of the start has promised a higher number. The joint quorums stay whole.

Two starts that both count the store need the old quorum too, so they meet. The model has not checked this. It takes a new message, a new saved field and another rule for quorums, where a mistake would split a job. The bug only stops one.

**The move of a slow host can meet it,** among three or four hosts: [a sweep](replacing-slow-hosts.md#faults-during-a-move) that aims at that instant did. From five hosts on, each has one voter at most, and three are left.
To move no voter of a smaller job would close it, and leave such jobs their slow hosts for good. The window is a write to a disk and a round trip, so that was not chosen.

**Test.** `known_issue_a_takeover_stops_if_its_host_was_lost_just_as_the_ranks_of_a_drain_joined`.
