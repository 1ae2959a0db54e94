# An export from stale logs gave an older round as the last

**Found by** a reading of [the test of a moved voter](bug-export-ignores-a-moved-voter.md), which accepted such a mix.

**How it showed.** Stores had old states beside newer blocks, as in a copy that was made while rounds committed. An export took round 1, though later rounds with that tag had committed.

**Cause.** Any half of the voters' logs that lacked a round ruled out its commit, however old they were.

**Fix.** A log counts only if it has the last known commit. None counts if a later block's label shows a later commit or epoch. And a round that any log has stays in doubt.

**Tests.** `an_export_refuses_logs_from_before_the_epoch_of_a_block`, `an_export_refuses_logs_that_lack_a_commit_which_a_blocks_writer_had_heard` and
`old_disks_of_most_voters_do_not_show_an_export_that_a_round_has_failed`. All failed before. A round in only one log has no test.

**A test that was wrong.** `test_blocks_count_only_if_a_state_of_the_same_run_has_heard_them_commit` rolled all states back, and demanded the older value. It now demands a refusal that leaves the file as it was.

**Cost.** After a crash that left a commit in only a few logs, the job must resume once before that tag can be exported.

**What no export can tell.** States from just before a round, beside that round's blocks, are the bytes of a crash in that round. The export takes the round before, as a job would.
