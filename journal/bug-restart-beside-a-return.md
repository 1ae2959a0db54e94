# A host that lost its disk during another's return stopped both

**Found by** a record of clients' requests under random faults.

**How it showed.** One of four hosts restarted on an empty disk 0.3 to 0.5 s into another's return. The new ranks of both stopped as *stores missing*. Nothing was lost.

**Cause.** A host whose ranks have not moved needs no lease, and started them before anybody had missed it. So the return had not given way, and one roll call had three of five voters on other stores.

**Fix.** Voters hold such a launcher back while its ranks and those of a drain or a return are together more than the voters can spare. Its host is then missed, the move gives way, and the ranks start.

**Test.** `a_host_that_restarts_on_an_empty_disk_during_anothers_return_stops_neither`, which failed before.

**Cost.** Such a host waits for a second or so even if its disk is sound, and the move is made again.

**What stays.** A host that is lost [once the successors have promised](bug-loss-as-a-drain-joins.md). [The only seed](bug-only-seed-lost-in-a-return.md) has its own fix.
