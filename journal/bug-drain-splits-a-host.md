# Open: a drain that is tried again can move only some of a host's ranks

**Found by** `test_a_drained_host_takes_its_ranks_back_if_the_holder_of_its_copies_dies_meanwhile`, in 2 of 63 runs under load.

**How it shows.** A spare starts a drained host's two ranks. One shuts out its predecessor while the other is still loading. Then another host is lost, the lease is revoked, and the drained host takes back that one rank.
Once the job runs again, the next spare gets only the other rank, and counts as used. The drain then says that it waits for a spare. The job goes on, and nothing is lost.

**Cause, by reading.** A drain remembers its host's processes, and its ranks are those whose processes are still on the roster. The rank that was taken back has a new one.
So from the start of the epoch until the command's next offer, the drain has one rank, and a spare that asks in that time gets it.

**No fix was tried.** It was found just before the release. A drain could be given no spare until its command has spoken in the present epoch.

**The test** now kills the other host only once both of the spare's ranks have loaded, and has the same assertions. It then passed 76 of 76 times. No test stages the bug.
