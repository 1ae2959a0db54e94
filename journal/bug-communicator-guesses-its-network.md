# A join from a communicator guessed its network

**Found by** a check of [the fix for tunnels](bug-traffic-leaves-tunnel.md).

**How it showed.** With an allgather that used no TCP, as with RDMA, data took the fastest network, outside the tunnel. So it did where three idle connections, like those of PyTorch's rendezvous, outnumbered the communicator's one.

**Cause.** Rank 0 counted all its open connections, and without any it went by speed.

**Fix.** Only a connection counts that carries a rank's share during a further allgather, by the kernel's count of its bytes. If those connections show no single network, and several may reach all machines, the join is refused on all ranks, and asks for `COSCATTER_INTERFACE`.

**Tests.** `test_ranks_with_two_networks_and_a_communicator_without_tcp_must_name_one`, `test_the_connections_of_a_rendezvous_do_not_outvote_those_of_the_communicator`. A pair of sockets stands in for RDMA, and plain connections for the rendezvous.

**What failed.** Counting the bytes that arrive: a quick peer's come before the count begins. Those that the process writes and reads count.

**Cost.** Two more allgathers, and one setting on most clusters with a fabric.

## Another thread's traffic

**How it showed.** With an allgather that used no TCP, a thread that sent to another machine of the job during that call picked the network.

**Fix.** The ranks make four more allgathers, of three sizes. A connection counts only if it sends exactly the same number of shares and bytes of headers in each. Other traffic shows no network, so the join is refused if there are several.

To require that no other thread has run was weighed, but would refuse any program with a busy thread.

**Cost.** Four small allgathers. A communicator that compresses, pads, or changes its algorithm between those sizes now needs `COSCATTER_INTERFACE` on machines with several networks.

**Test.** The case with chatter of `test_ranks_with_two_networks_and_a_communicator_without_tcp_must_name_one`, which fails without the fix. No real RDMA was run.
