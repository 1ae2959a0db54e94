# Bug: a restarted rank 0 found its input already read

**Found by** a tester, as a lead.

**How it showed.** Under `coscatter run --max-restarts`, the second start of rank 0 read on where the first had stopped.

**Cause.** Each start inherited the same open file or pipe.

**Fix.** A file is rewound. A pipe is passed on a page at a time by `tee(2)`, and what rank 0 has read is kept in a nameless temporary file for its successor (`run/input.rs`). What it has not read stays in the pipe. If there is no room to keep it, rank 0 is not restarted. A terminal or a socket is inherited as before.

**Cost.** With restarts, piped input is copied, in one more thread; not measured.

**Tests.** `a_restarted_rank_0_reads_its_input_from_the_beginning` in `crates/coscatter-cli/tests/launcher.rs`. It failed without the fix.

**A tester of this fix found** that the last piece that rank 0 had read from stayed whole in the pipe, so a loop around the launcher got those lines again. The feeder now takes out as much as was read, and the supervisor waits for that, which can add 0.1 s to its end. Test: `what_rank_0_has_read_of_a_pipe_is_not_left_for_the_script`. Seen to fail without this fix.
