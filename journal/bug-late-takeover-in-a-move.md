# A host that was killed as a move shut out a voter was taken over late

**Found by** an outside test of moves. With a timeout of 3 s, the next commit came 12 to 21 s after the kill.

**Causes.** Five waits went by the timeout, though the host's ports were closed.

| the wait | now |
|---|---|
| A restarted voter had forgotten its leases. | None, if its predecessor [has left a list of them](bug-restarted-voter-forgets-a-lease.md), and they have been given back. |
| It hailed the lost ranks for a whole timeout. | A second, if the voter that asks it finds their ports closed. |
| A voter dials only its own rail, so it took the host's other ranks for silent, be they voters or takers. | One closed port speaks for a host of which no rank answers. |
| For that reason too, it was slow to give up the successors that their launcher had ended. | One missed ping, once the share has been given back. |
| A move did not give way for a holder that it had shut out already, so its lease had to run out. | It gives way. |

**Test.** `a_host_that_is_killed_as_a_drain_shuts_out_voters_is_taken_over_without_a_wait_for_the_timeout`. Its scenes took 9 to 14 s with a timeout of 2 s, and take 3 to 5 s with one of 20 s.

**Cost.** None is known.

**Still open.** A silent host is hailed for a second timeout. And with absorbers, 4 of 18 such scenes still wait for one or two timeouts: `known_issue_absorbers_wait_for_the_timeout_if_a_host_is_killed_as_a_drain_shuts_out_voters`.
