# A host that returned after it was absorbed destroyed its blocks

**Found by** an outside test of spares and drains. Three hosts ran with `--absorb`. One died, and later ran its command again. Its ranks' checkpoint and results then read as *lost*.

**Cause.** On two absorbers, the ranks of one host can become each other's partners. The returning host superseded both at once, and only a spare ever asked who else holds a block.

**Fix.** A launcher asks the job before it starts its own ranks. Those that run on other hosts it takes back under a lease, one host at a time, so each step waits until the last has fetched its blocks.

**Test.** `test_a_host_that_returns_after_its_ranks_were_absorbed_loses_no_block` in `bindings/tests/test_moves_returns.py`, which fails on 0.2.0.

**Cost.** A launcher on several machines holds its ranks back for one exchange with the seeds: up to 1 s if one is silent, and 3 s in a job without a leader.

**Not chosen.** Keeping one command's ranks from being partners needs each rank's first host in the saved roster, which the roster does not imply. Refusing the return was the first fix, but left the machine out of the job.

A launcher that reaches no seed is not held back, nor is one whose program joins only after the absorbers. If its ranks then shut out both holders, the recovery refuses them, and the absorbers take the ranks back. Two more tests in that file deal those cases.
