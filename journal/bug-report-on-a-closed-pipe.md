# Bug: `coscatter report` panicked on a closed pipe

**Found by** a tester of the fixes to the launcher, as a lead.

**How it showed.** With no reader of its output, it wrote the page, panicked, and wrote no trace.

**Cause.** `println!` panics if its write fails.

**Fix.** It goes on without a reader, and other failures are errors. The command's messages on stderr no longer panic either.

**Cost.** None.

**Tests.** `the_files_are_written_though_nobody_reads_the_output` in `crates/coscatter-cli/tests/report.rs`. Seen to fail without this fix.
