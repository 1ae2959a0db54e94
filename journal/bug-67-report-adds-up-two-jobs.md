# Bug 67: `coscatter report` added up two jobs that share a key

**Found by** a tester of the operator's tools.

**How it showed.** It counted 40 rounds for a job of 14.

**Cause.** A recording's files named their job by key and size alone.

**Fix.** Each `place` line has the name of the job's history, and the report takes the files of the latest. A bare job that loses its log begins a new history, so files that share a history count as one job.

The report and `coscatter status` also printed a host name's escape codes. Control characters in names and faults are now replaced.

**Cost.** The recording's `place` has a new field, `history`, and so has `observe::Place`. Older recordings are read as before. The report reads the files once more; not measured.

**Tests.** `of_two_jobs_that_share_a_key_only_the_latest_is_shown` in `crates/coscatter-cli/tests/report.rs`; `a_host_name_cannot_send_escape_codes_to_the_terminal` there and in `status/finding.rs`. All failed without the fix.
