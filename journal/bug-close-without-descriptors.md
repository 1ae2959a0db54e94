# A close under a lowered `ulimit -n` left its temporary store to the next job

**Found by** a tester of the clients.

**How it showed.** One rank's limit was below what it had open while it closed. The close succeeded, and the next run under that key had the closed job's `last_committed`, and so its answer.
Under `coscatter run`, the next world's join timed out.

**Cause.** Listing the store, counting the close and noting it each opened a file, and dropped the error.

**Fix.** None needs a new descriptor. A store is listed through that of its folder, the launcher's marks are made by `mknod` and `truncate`, and a rank keeps its log of cases open from the join on.
A disk that refuses both to mark the store and to remove it was not tried.

**Cost.** One more descriptor for a rank that has such a log.

**Tests.** `bindings/tests/test_close.py`. The first was seen to fail without the fix.
