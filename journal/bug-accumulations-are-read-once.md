# An accumulation is planned from its first part, and can lack memory for wide sums

The first is mended from the second step on. The second is [mended unless the job is bare](#spilled-sums).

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

**Tests.** `a_later_accumulation_relieves_an_owner_whose_hot_writes_come_late`, which was not run without the fix; in the program that showed the bug, the busiest host now gets 1.0 times the mean. Expected to fail: `known_issue_a_first_accumulation_does_not_relieve_an_owner_whose_hot_writes_come_late` and `known_issue_without_a_disk_such_an_input_lacks_memory_for_wide_sums_that_arrays_commit`.

## Spilled sums

**Fix.** Once [packed sums](packed-sums.md) fill its room, a merger writes its largest bucket to a nameless file in its store, as encoded runs, and reads them back when it finishes that bucket (`combine/spill.rs`).
The store's thread does that, one record at a time, and the merger waits meanwhile, so credit holds the sources back. Each record has a checksum. The promise no longer mentions *out of memory*, and the simulator's judge allows it only in a bare job.

**Cost.** Only rounds that used to fail touch the file. At first they also went on packing, which unpacked a bucket for every few entries. It grows with the input, since records are not merged with each other. A store on a tmpfs takes that room from the machine's memory.

**Tests.** `terms_of_any_sizes_on_a_large_block_are_exact_and_within_the_memory_bound`, `sums_of_such_an_input_that_would_not_fit_packed_are_spilled_and_stay_exact` and `a_spilled_sum_that_the_disk_has_changed_fails_the_round`. The expected failure is the second's job without a disk.

**What stays.** A bare job has no disk, and [no design without one](packed-sums.md#the-limit-that-is-left) can hold such sums within the bound.

| weighed, and not built | why not |
|---|---|
| Map the packed sums from a file | A page fault on a slow disk would silence the engine. |
| Let the caller spool its input, and read it again | Every large accumulation would write all its input. |
