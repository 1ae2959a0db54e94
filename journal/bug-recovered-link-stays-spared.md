# Open: a host whose link has recovered is spared for several more steps

**Found by** the simulator's test of weights, when it was run with other seeds. It had passed by its own.

**How it shows.** A link runs at half speed for four steps, and its host's weight falls to as little as 0.05. Once it has recovered, the weight should be 1 after one step. In one draw it rose by 0.1 a step, and a healthy host was then spared too.
Rounds are only slower.

**Cause.** A spared host gets all its work back if it ends among the first quarter. But it has the most to send, since it merges next to none of its own writes. So on links that bind it only keeps step.

**No fix was tried.** Whether its link was full could decide instead.

**Test.** `known_issue_a_host_whose_link_has_recovered_can_be_spared_for_several_more_steps`.
