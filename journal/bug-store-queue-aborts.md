# A sparse stored scatter aborted a rank that was short of address space

**Found by** a test of the data path on real processes.

**How it showed.** The rank that kept three copies ended with "memory allocation of 2097152 bytes failed".

**Cause.** Each sparse tile is a piece with a request of its own. Tens of thousands gathered in vectors that doubled outside the allowance.

**Fix.** Within a turn each piece is charged for its places in the queues, so the round fails as *out of memory*. Between turns, requests wait in lists of 1,024.
The case that showed it has random limits, and was run again; the charge has no test of its own.

**Cost.** None.

**Tests.** `very_many_records_wait_in_order_and_in_no_large_allocation`.
