# Open: a process that is replaced during a restore can outlive its job

**Found by** [the test of a late rank](bug-late-rank-outlives-the-close.md), in 1 of 12 runs on an overloaded machine.

**How it showed.** A spare's process replaced one that was restoring a checkpoint. The job closed about a second later. The old process went on waiting for a part of the checkpoint, and its launcher had not ended after 30 s. The job's results were not affected.

**Cause,** by reading. It had missed the news of its successor. It asks the voters only once in each timeout, and by then none was left.

**No fix was tried,** and it has no test. That test now waits until the old process has heard, before it closes the job.
