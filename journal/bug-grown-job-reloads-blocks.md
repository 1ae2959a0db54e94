# A job that had grown loaded a whole block for each small read

**Found by** a test of [the fix](bug-grown-job-memory.md) that caused it.

**How it showed.** After growing from 3 to 4 ranks, reading one cell of two old rounds in turn took 30 to 43 ms each, and 0.12 ms in 0.2.0. After a larger growth that one block could exceed the memory bound.

**Cause.** All blocks of a smaller job shared one place in memory, and a read needed its whole block there.

**Fix.** As many stay in memory as `COSCATTER_KEEP` blocks of the new size would take. Reads of the others load only the records that have their cells (`blocks/paging.rs`).
Only a long read still loads a whole block, and only if the job has at most doubled. The first rule alone would have left both faults to a job that grows eightfold.

**Cost.** The first read of a file scans it up to the cells that it wants.
Sizes are judged by the numbers of ranks, as if the old layout had been even.

**Tests.** `blocks/tests/grown.rs`, `end_to_end/grown.rs`, and `test_a_job_that_has_grown_does_not_load_a_block_for_each_read`, which was the expected failure.

## Long reads in random order

**Found by** a test of that fix. After growing from 2 to 5 ranks, a million random cells of 16 million took 3 to 5 s, against 0.2 s in 0.2.0.

**Cause.** Each request, of up to 16,384 values, had cells from all over the block, and so scanned its whole file.

**Fix.** Such a read goes over its cells up to 64 times, and asks for one range of the array each time. Sorting them would have taken memory beyond the bound.
A read of over 64 requests still scans the files once for every 64: `known_issue_a_very_long_read_in_random_order_goes_over_the_file_of_a_smaller_job_once`.

**Test.** `a_long_read_in_random_order_goes_over_the_file_of_a_smaller_job_only_a_few_times` counts the bytes that are read.
