# A drain that was tried again could move only some of a host's ranks

**Found by** `test_a_drained_host_takes_its_ranks_back_if_the_holder_of_its_copies_dies_meanwhile`, in 2 of 63 runs under load.

**How it shows.** A spare starts a drained host's two ranks. One shuts out its predecessor while the other is still loading. Then another host is lost, the lease is revoked, and the drained host takes back that one rank.
Once the job runs again, the next spare gets only the other rank, and counts as used. The drain then says that it waits for a spare. The job goes on, and nothing is lost.

**Cause.** A drain remembers its host's processes, and its ranks were those whose processes were still on the roster. The rank that was taken back has a new one.
So from the start of the epoch until the command's next offer, the drain has one rank, and a spare that asks in that time gets it.

**Fix.** While any of those processes is on the roster, the drain has all the ranks of its host. The other option, to give it no spare until its command has spoken in the present epoch, would have needed a new state.

**Tests.** The simulator's `a_drain_moves_the_whole_host_though_a_rank_has_restarted_since_its_command_spoke` stages the bug, and fails without the fix.
The test that found it now kills the other host only once both of the spare's ranks have loaded, so that it always plays one story. Its old form passed 40 of 40 runs with the fix, which at that rate shows little.
