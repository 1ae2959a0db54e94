# An accumulation is planned from its first part, and can lack memory for wide sums

The first is mended from the second step on. The second is open.

**Found by** a test of the data path, and by the outside check of resizing.

**How they show.** On 24 hosts, sorted particles with a late hot block give its owner about six times the mean traffic, in every step. And terms about 2^100 apart fail as *out of memory* where a scatter commits.

**Cause.** The input can be read only once. So the plan must come when the pool is first full, and a merger must hold all its sums, unrounded, until the end.

**Fix.** The input is sampled to its end, and the next accumulation into as many cells is planned from that sample and its own first part (`source/forecast.rs`).
So a late hot spot is missed only in the step in which it appears, or where accumulations that differ take turns.

**Cost.** Every write is hashed, and a rank keeps up to 72 KiB between rounds. Such inputs share one hash in all rounds, so a sampling error repeats. Where a host has both kinds of input, a cell can count twice in its sample. Time was not measured.

| weighed, and not built | why not |
|---|---|
| Deal all ranges out whenever the sample is partial | It would balance any order. But local writes would cross links, and each merger would lose a block of room, so more rounds would lack memory. |
| Plan again in mid-round | Sums would have to move between mergers, and the tally with them. |
| Spill [packed sums](packed-sums.md) to a disk | It is the only way to hold sums of any width within the bound, and a bare job has no disk. |

**Tests.** `a_later_accumulation_relieves_an_owner_whose_hot_writes_come_late`, which was not run without the fix; in the program that showed the bug, the busiest host now gets 1.0 times the mean. Expected to fail: `known_issue_a_first_accumulation_does_not_relieve_an_owner_whose_hot_writes_come_late` and `known_issue_such_an_input_lacks_memory_for_wide_sums_that_arrays_commit`.
