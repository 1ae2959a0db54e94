# Bug: a restarted rank 0 found its input already read

**Found by** a tester, as a lead.

**How it showed.** Under `coscatter run --max-restarts`, the second start of rank 0 read on where the first had stopped.

**Cause.** Each start inherited the same open file or pipe.

**Fix.** A file is rewound. A pipe is passed on a page at a time by `tee(2)`, and what rank 0 has read is kept in a nameless temporary file for its successor (`run/input.rs`). What it has not read stays in the pipe. If there is no room to keep it, rank 0 is not restarted. A terminal or a socket is inherited as before.

**Cost.** With restarts, piped input is copied, in one more thread; not measured.

**Tests.** `a_restarted_rank_0_reads_its_input_from_the_beginning` in `crates/coscatter-cli/tests/launcher.rs`. It failed without the fix.
