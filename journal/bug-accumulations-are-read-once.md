# An accumulation is planned from its first part, and can lack memory for wide sums

Both are open.

**Found by** a test of the data path, and by the outside check of resizing.

**How they show.** On 24 hosts, sorted particles with a late hot block give its owner about six times the mean traffic, in every step. And terms about 2^100 apart fail as *out of memory* where a scatter commits.

**Cause.** The input can be read only once. So the plan must come when the pool is first full, and a merger must hold all its sums, unrounded, until the end.

| weighed, and not built | why not |
|---|---|
| Deal all ranges out whenever the sample is partial | It would balance any order. But local writes would cross links, and each merger would lose a block of room, so more rounds would lack memory. |
| Sample to the end, and plan the next accumulation from that too | It would mend steady steps, but not the first. The ranks of a host must then agree on the hash of samples from different rounds. It is the likeliest next step. |
| Plan again in mid-round | Sums would have to move between mergers, and the tally with them. |
| Spill [packed sums](packed-sums.md) to a disk | It is the only way to hold sums of any width within the bound, and a bare job has no disk. |

**Tests.** `known_issue_an_accumulation_does_not_relieve_an_owner_whose_hot_writes_come_late` and `known_issue_such_an_input_lacks_memory_for_wide_sums_that_arrays_commit`.
