# By default, data left the seeds' tunnel

**Found by** tests of starts and networks.

**How it showed.** With the seeds in a VXLAN, 38 MB went over the network under it, and 2 kB through it.

**Cause.** Ranks took the fastest network unasked, unless the seeds' device looked like a tunnel.

**What failed.** A better guess at what is a wire. IPsec by policy has no device, and a tunnel on a router or beyond a container's veth can't be seen at all.

**Fix.** Ranks keep to the seeds' network, as in 0.1, and the guess is gone. `COSCATTER_INTERFACE=fastest` asks for the other way.
A join from a communicator has no seeds of the user's. It [follows MPI's connections](bug-communicator-guesses-its-network.md).

**A check of this fix found** that rank 0 followed its few connections onto a network that one machine lacked, and the join failed. They now count only if all machines are in that subnet, or one is routed.
It also missed a tunnel beyond a machine's first 16 addresses. Both have tests in `allgather/addresses.rs`.

**Cost.** Where seeds are on a slow management network, as they often are under `srun`, rounds take that network until the setting is given.

**Test.** `test_tunnels.py`.
