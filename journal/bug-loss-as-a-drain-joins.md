# Open: a takeover stops if its host was lost just as the ranks of a drain joined

**Found by** the simulator, in one of 1,000 seeds of `--fault-mix moves --checkpoints`: 700753 at 3d07bb6e.

**How it shows.** The drain's successors have saved a promise, and no epoch has begun. Another host dies. The drain [gives way](bug-two-leases-replace-most-voters.md), the old ranks restart, and a spare takes the lost host.
All those processes then stop as *stores missing*. Nothing is lost.

**Cause,** by reading. A recovery that was cut short needs a quorum of the voters after it too. That lacks both the successors' stores and the lost host's.

**No fix was tried.** A move whose successors have promised should perhaps not give way.

**Test.** `known_issue_a_takeover_stops_if_its_host_was_lost_just_as_the_ranks_of_a_drain_joined`.
