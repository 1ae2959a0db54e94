# Open: reinstalled seed hosts begin from nothing beside a job that is resuming

**Found by** a test of [the rule for seats](seats.md), in 7 of 7 runs. It was so before that rule too.

**How it shows.** Spares have replaced all three seeds' hosts, and then lose power. All six machines run their commands again, the first three on empty disks.
Those commit from step 1, and the machines with the job's stores become their spares. Nobody stops as *forked*. If the old job commits once before the seeds' hosts start, it goes on.

**Cause,** by reading. Only a rank that has joined holds its seat and greets the seeds. One that is joining loses by age to one on an empty store.
A restarted spare also starts its ranks after 3 s, while a new history waits 1 s.

**No fix was tried.** A joiner whose store has commits should hold its seat, and a spare should not serve another history than that of its stores.

**Test.** `known_issue_a_resuming_job_loses_to_seeds_on_empty_stores`, in the simulator's `seats.rs`.
