# A job that had grown loaded a whole block for each small read

**Found by** a test of [the fix](bug-grown-job-memory.md) that caused it.

**How it showed.** After growing from 3 to 4 ranks, reading one cell of two old rounds in turn took 30 to 43 ms each, and 0.12 ms in 0.2.0. After a larger growth that one block could exceed the memory bound.

**Cause.** All blocks of a smaller job shared one place in memory, and a read needed its whole block there.

**Fix.** As many stay in memory as `COSCATTER_KEEP` blocks of the new size would take. Reads of the others load only the records that have their cells (`blocks/paging.rs`).
Only a long read still loads a whole block, and only if the job has at most doubled. The first rule alone would have left both faults to a job that grows eightfold.

**Cost.** The first read of a file scans it up to the cells that it wants. If the job has more than doubled, a long read in random order scans the file once for every few requests, of up to 16,384 values each.
After growing from 2 to 5 ranks, a million random cells of 16 million took 3 to 5 s, against 0.2 s in 0.2.0. Sorting a read's cells should end that, and was not tried.
Sizes are judged by the numbers of ranks, as if the old layout had been even.

**Tests.** `blocks/tests/grown.rs`, `end_to_end/grown.rs`, and `test_a_job_that_has_grown_does_not_load_a_block_for_each_read`, which was the expected failure.
