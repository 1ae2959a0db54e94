# A forged number of ranks made a rank allocate without bound

**Found by** the simulator, in two of 10,000 new seeds of `--fault-mix hostile`: 930001142 and 930004826, at b85c822f.

**How it showed.** The runs did not end. Under a limit on memory they aborted, on an allocation of 6 GB. That breaks promise 17.

**Cause.** A commit's record says how many ranks the job had. A changed message with good checksums said billions, and the repair of blocks listed a block for each.
Reads, exports and restores loop over that number too.

**Fix.** The decoder refuses any count outside 1 to 2^20, in the records of scatters and checkpoints and in epochs, from peers and from disks.
A join refuses such a size, so no job writes one. Layouts already had that limit.

**Test.** `a_record_with_a_number_of_ranks_that_no_job_has_is_malformed` fails without the fix. Both seeds now pass.

**Cost.** None.
