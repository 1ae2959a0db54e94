# By default, data left the seeds' tunnel

**Found by** a test of starts and networks.

**How it showed.** With the seeds in a VXLAN, 38 MB went over the network under it, and 2 kB through it.

**Cause.** Every device of the Ethernet type was taken for a wire, and so was one that `/sys` did not show.

**Fix.** A rank offers other networks only if the seeds' device is known to be a wire: hardware, a veth, or a bond, bridge or VLAN of nothing else. This kernel has no bonds, so those are untested, as are VLANs.

**Still open.** IPsec by policy has no device, and only root may list its policies: `test_known_issue_beside_an_ipsec_policy_it_listens_nowhere_else`. Nor can a rank see what lies beyond a container's veth, and a join from a communicator has no seeds to go by. Never leaving the seeds' network would close the first two, but would break the promise that ranks use the fastest. SECURITY.md asks for `COSCATTER_INTERFACE`.

**Test.** `test_tunnels.py`. Its three tunnels fail on release 0.2.0.
