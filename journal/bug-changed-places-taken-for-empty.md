# Machines that had changed places waited for heirs, and a launcher hung

**Found by** the chaos test's resize on both sides of a partition, in [the fix](bug-resuming-job-loses-to-empty-seeds.md) that caused it.

**How it showed.** A job started again on shuffled machines, of which one had been a spare. Two launchers started ranks 0 and 1, and one of them never ended.

**Cause.** Each rank's own folder was empty, and the former spare's launcher said that it had commits. So the first roll call took the machines for reinstalled ones and asked for heirs, before any rank had looked beside its folder.

**Fix.** The job asks for heirs only in place of the order that would begin a new history, or stop with *nothing to resume*. The search for stores comes before both.

**Tests.** `tests/chaos/resizing.py 1` failed before, and is part of the short run. All 31 partitions pass.

**Cost.** None.
