# Bug 46: among 32 hosts or more, the only detour was not found in time

**Found by** the review that opened this round.

**How it showed.** A host that reached only one other had its rounds refused, though that one reached everybody.

**Cause.** A probe tried two hosts, and never the same again. But a channel changes its way only on a second echo.

**Fix.** A search also tries the pivots by which frames last came, from this peer and from any. And from a third of the timeout on it widens, so that all hosts have been tried at two thirds. Only two channels of a rank widen at a time; the others follow their leads.

**Cost.** A rank that is really dead or silent now costs each rank that waits for it one probe through every host, and a link to each that it had none to.

**Tests.** `a_host_that_reaches_only_one_other_is_gone_round_through_that`, in the simulator's `scale/cuts.rs`, with 8 to 200 hosts. It failed without the fix.
