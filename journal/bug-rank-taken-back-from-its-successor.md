# Open: a spare took a rank back from a successor that was alive

**Found by** one failure of `test_seed_hosts_that_come_back_together_take_their_ranks_back_in_turn` on a loaded machine.

**How it showed.** Three hosts returned together, without leases. A spare started one of its two superseded ranks again, which shut out the returned one. The job went on, but that rank stayed on the spare.

**Cause.** Not traced. By reading, voters call a succession failed after one missed ping if no roll call has the successor yet, and the launcher then waits for only a second.

**No fix was tried.** It was seen once, and has no expected failure.
