# Bug: one host that was restored from a tested backup dropped a commit, or stopped the job

**Found by** a tester of the operator's tools.

**How it showed.** A backup was checked by starting a program on it that only read. Later one host was restored from it. Of three hosts, all ranks stopped with *log lost*, also in a running job.
Of two, the job went on without a commit that the other host's voters had logged, and deleted its blocks.

**Cause.** The test founded an epoch in the backup. That had a greater number than the job's own and descended from it, so it was chosen, and the sound stores passed for old ones.

**Fix.** A store that turns out to be a copy saves in which epoch that was, and the last round that it had heard of or stored (`commit/evidence/copies.rs`). An epoch that descends from such a one, and that no running process has stored, gives way if

- most of its voters' stores have not promised it; or
- half of them have logged a scatter that it lacks, and another of its voters is a copy from before that round. Had it been founded with those logs, it would have the scatter. Had it been founded on older disks of theirs, most voters' disks were old.

Or if half of them are running in another epoch, or have heard of more saved rounds than it has decided.
With a commit of its own, its stores stop as *forked*, and oust no live process. If fewer voters have logged that scatter, a later leader may have overruled it, and the job stops with *log lost*. An empty store for the restored host then resumes it.

**What remains.** Of two hosts, a backup that was made while the last round was open, or a last round that was a gather, leaves the very disks of another run: one whose job failed that round in a recovery on an old disk of the other host.
That run is within the tolerance too, and the job goes on from the backup's epoch. Only the lost disks had heard the commit. So it is if the job has failed no more rounds since the backup than the test has used. A snapshot that is tested on its own machine is not seen as a copy.

**Cost.** Up to 80 bytes in the saved state of a store that was copied, and about 25 in each distinct account of the roll call. Not measured otherwise. The model has no copies, so only the simulator tries this rule.

**Tests.** In `crates/coscatter-sim/src/scale/scenes/backups.rs`: `a_host_is_restored_from_a_backup_that_has_been_started_and_the_job_goes_on` and
`one_of_two_hosts_is_restored_from_a_backup_that_has_been_started_and_no_commit_is_dropped`. Both failed without the fix.

## Three holes, found by a tester of that fix

| how it showed | cause | fix |
|---|---|---|
| After one more kill, a running job took the test's log, and hung. | The interrupted recovery had made the survivors promise a greater number. | A running voter that has neither stored nor awaits that epoch was absent, whatever it has promised. |
| Of two hosts, rounds that had failed were committed, and survivors stopped as *superseded*. | Half of the voters counted only with a scatter. | They count if they run, or have heard beyond that epoch. |
| A program on a grid commits a gather even to read. The test's epoch then won, and a scatter was dropped. | A commit outranked the rule. | The rule goes first, and such stores are the ones that are named. A newcomer leaves out the ancestors that it shares with its original. |

**Tests.** In `backups.rs`: `a_running_job_goes_on_from_its_own_log_if_a_host_on_a_tested_backup_is_killed_as_it_joins`, `a_tested_backup_on_one_of_two_hosts_does_not_undo_the_failures_that_the_other_has_saved`
and `a_backup_that_has_commits_of_its_own_is_the_one_that_is_named_and_ousts_nobody`.

The tester's two scripts for grids want the job to go on, and so still fail. That would drop gathers which callers were given. It stops with no store changed, and names the restored host, which can then start on empty stores.
