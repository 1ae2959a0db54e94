# Bug 34: a hung disk outlasted the join's timeout, the deadline of `close`, and a drop

**Found by** the review that opened this round.

**How it showed.** With syncs of 15 s, a join with a timeout of 1 s returned after 46 s and blamed the seeds. A `close` with a deadline of 1 s returned after 15 s.

**Cause.** The store was opened on the caller's thread, and its own thread was waited for without limit.

**Fix.** The store is opened on a thread of its own (`engine/opening.rs`), and the error names the disk. A `close` waits for the disk until its caller gives up, and then for 3 s. A drop waits for 3 s. The thread that is left behind finishes when the disk answers, and keeps the lock until then.

**Cost.** One short-lived thread in a join; not measured. A process that exits while its disk still hangs may leave a temporary store.

**Tests.** `a_join_ends_at_its_timeout_and_blames_the_disk`, `a_close_ends_at_its_deadline` and `a_world_is_dropped_and_its_commits_stay` in `crates/coscatter/tests/end_to_end/hung_disks.rs`. Seen to fail without the fix.

**A tester of this fix found** that with the fix of bug 59 it lost data. A close that was left behind made `after-close-1` after the next join had chosen the old folder, so the launcher saw only an empty last world and deleted the commits. The join now chooses again once it has the lock (`engine/opening.rs`), for one more listing of the folder. Test: `a_world_that_joins_while_the_last_close_waits_for_the_disk_takes_the_next_folder` in `crates/coscatter-cli/tests/resuming.rs`. Seen to fail without this fix.

## The last three seconds

The 3 s now count from when the disk began its present work. So one that has hung for that long no longer holds a join, a close or a drop: `a_disk_that_has_hung_for_long_is_not_waited_for_again`, which was not run without the fix.

**Still open.** A disk that hangs less than 3 s before a deadline gets the rest of them, and [the logs](bug-29-blocked-stderr.md) 1 s. The waits could be cut to the time that is left, and that was not done.
A sound disk needs a moment too: a `close` that is decided just before its deadline would return before its temporary store is gone, and if the program exits then,
[the next run revives the job](bug-12-closed-job-revived.md). That is worse than a late return. Likewise a program that exits at an error would lose the warning that explains it.

**Tests.** `known_issue_a_hung_disk_holds_a_join_no_longer_than_its_timeout` in `hung_disks.rs`.
