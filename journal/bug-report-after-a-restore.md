# Bug: `coscatter report` counted the rounds that a restore had undone

**Found by** a tester of the operator's tools, as a lead.

**How it showed.** Only in the test below, on a recording that is edited to look so: rounds that a job had made again, after going back to a backup, were counted twice.

**Cause.** A restore keeps the job's history, by which [the report tells jobs apart](bug-67-report-adds-up-two-jobs.md).

**Fix.** A file's lines are left out from the round with which a later process of its rank began, in the same history (`report/recording.rs`).
Gathers are not recorded. So if the restored job begins with gathers or failures, the undone scatters that had their numbers still count.

**Cost.** Each file is read once more, up to its first commit. Not measured.

**Tests.** `the_rounds_that_a_restore_has_undone_are_not_counted` in `crates/coscatter-cli/tests/report.rs`. It failed without the fix.
