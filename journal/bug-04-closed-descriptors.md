# Bug 04: with stdin and stdout closed, `printf` overwrote the saved state

**Found by** the review that opened this round.

**How it showed.** A C program that was started with `<&- >&-` committed three rounds, and its next start stopped as *log lost*.

**Cause.** The store's `state` became descriptor 1.

**Fix.** The join opens /dev/null in place of each closed standard descriptor (`standard_streams.rs`). A program can close them later too, so the same is done before each file of the store and each socket is opened.

**Cost.** One `poll` for each such open. Not measured.

**Tests.** `test_what_a_program_prints_to_a_closed_output_does_not_reach_its_store` in `bindings/tests/test_launchers.py`. It failed without the fix.

**A tester of this fix found** that it missed the memory files of blocks. A Python rank closed its output and took `local`, and what it then printed changed a committed round for all readers. Now every descriptor that is kept or can be written to, and that the join does not open, goes through `standard_streams::avoid`, which has moved to the core. It fills the closed streams first, and moves the new descriptor above 2 if one was closed meanwhile. That also covers descriptors received from a socket, a recording, the home folder's key and the list of superseded ranks. Only the block has a test: `a_block_takes_no_descriptor_of_a_stream_that_the_program_has_closed` in `crates/coscatter-cli/tests/resuming.rs`. Seen to fail without this fix.
