# A move names processes

**Decision.** A takeover, an absorption, a drain and a host's return are each a *move*: a list of old processes, each with its taker, under one lease.
It is over for good once an epoch lacks one of those processes. Only its takers renew it, and all of them must. This replaces the leases of [spares](spares.md) and [drains](drains.md).

| question | chosen | not chosen, and why |
|---|---|---|
| When is a move over? | When an old incarnation has left the roster. | When the stores differ: they recur. A flag: new voters lack it. |
| Who holds calls in a drain? | The leader while the command asks, and any voter with the lease. | A drain that leases extend: a minority then renews it for ever. |
| How does a lease end that no majority recorded? | A voter tells the taker, which gives it back. | The leader's word: a new leader cannot know what the last one granted. |
| Who runs a rank whose successor dies before it joins? | Its old launcher. | The next spare: there may be none. |
| How does a launcher learn that its ranks have joined? | From the job's reply, or from the ranks. | From the ranks alone: a container can cut them off. From the job alone: a paused launcher would kill joined ranks. |

One share that fails repeats a whole absorption, or fails a drain.

The launcher's rules are in `Leaseholder`, which has no clock or socket, so the simulator runs them. `--fault-mix moves` deals drains that are called off or fail, deaths during a drain,
hosts that return or reboot, and [moves that overlap](bug-two-leases-replace-most-voters.md) each other or a loss. Its judge follows only a rank's newest process, so it restarts a process that has outlived a successor which nobody heard of.
