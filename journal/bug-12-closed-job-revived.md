# Bug 12: the next run revived a job that had closed, and their writes were summed

**Found by** the review that opened this round.

**How it showed.** A rank was cut off in its `close`. The others closed, and began the program's next run. The straggler took them for its own ranks, heard that the close had failed, and retried into their round.

**Cause.** A `close` is a yes, but was not recorded as one, so the straggler vouched that nothing had been decided. With stores that stay, the close was adopted, and still given to it as a failure.

**Fix.** If no log works, every running process has agreed to close in the open round, and either a log has that close or most voters' stores are gone, those processes are dismissed at the roll call.
Their `close` ends in doubt, and they stop as *may have closed*. Nothing is saved, so the newcomers inherit nothing. Rank 0 counts only once it has proposed the close.

**Cost.** If most voters crash and lose their disks (in a bare job: crash) while all survivors wait in `close`, the survivors now stop, where the job went on. So they do if most crash just as the close is being logged. Neither can be told from the next run.

**Tests.** `a_rank_that_has_missed_the_close_takes_no_part_in_the_next_run` in `crates/coscatter-sim/src/scale/scenes/closes.rs` failed with the fix switched off. `a_close_that_some_survivor_has_not_called_fails_when_most_voters_restart` guards against stopping too often.
The older cure for [a close that raced a seal](bugs-found.md#a-close-that-raced-a-seal) had no test. It has one in `commit/council/tests.rs`, which failed without the cure. It drives one council, and is no scene of a whole job.
