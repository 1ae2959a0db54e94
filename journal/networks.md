# Which network links take

**Decision.** [If it is asked to](bug-traffic-leaves-tunnel.md), a rank announces up to four interfaces that are no worse than the one that routes to the seeds. Every rank computes the
same choice from the roster: the subnet that all share, with no address twice, that is best on the host where it is worst. A link falls back by itself.

| option | why, or why not |
|---|---|
| **A pure function of the roster** | No message and no wait beyond the join's. A rank's identity stays its address on the seeds' network, so fencing and `status` are untouched. |
| Each rank takes its own fastest, as NCCL does | A head node with an extra card, or a container bridge, which reports 10 Gbit/s, would split the job. |
| Probe every network at the join | A probe of a dead network waits for a timeout, and a measured speed is noise on a busy cluster. |
| Dial both at once, and keep the first | The management network often answers first. |
| Fall back for the whole job | It needs an agreement, and one bad cable would slow all hosts. |

Only the first was built.

**The problem.** With two hosts whose seeds were on a shaped `eth0`, beside an `ib0`, all bulk took `eth0`. Now 1,104 bytes do, and 157.7 MB take `ib0`.
Both are veths that report 10 Gbit/s, so the name decided. No real fabric was at hand.

**Falling back.** Only a refusal at a rank's own address says that it is gone, so a firewall on the fast network can't fail a round.
A dial that is not answered there costs 1.25 s, once for each link. After a cut of both networks, whichever is being tried when it heals
would win. So a link that opens on the seeds' network after both have failed is dialled once more.
Otherwise a link that has fallen back stays there until a dial of it fails, even if the fast network is mended.

**Dialling at the join.** Each rank dials its connections for bulk to the next half of the hosts, eight at a time, so no two dials cross.
The join does not wait for them, and a failure with no frame waiting is not reported.

**TCP's limits** of 1, 2 and 5 s are a tenth, a fifth and half of the timeout from 10 s up. They don't shrink below that:
the kernel allows no shorter pause, and one lost SYN takes a second.

**Saying so.** A rank without the setting lists any far better network in its announcement, with port 0, and does not listen there. The same function of the roster then finds
the one that all machines share, and rank 0 warns once. A warning from each rank's own devices would be wrong on a head node with an extra card, and beside a container bridge.
