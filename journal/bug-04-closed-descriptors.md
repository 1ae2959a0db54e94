# Bug 04: with stdin and stdout closed, `printf` overwrote the saved state

**Found by** the review that opened this round.

**How it showed.** A C program that was started with `<&- >&-` committed three rounds, and its next start stopped as *log lost*.

**Cause.** The store's `state` became descriptor 1.

**Fix.** The join opens /dev/null in place of each closed standard descriptor (`standard_streams.rs`). A program can close them later too, so the same is done before each file of the store and each socket is opened.

**Cost.** One `poll` for each such open. Not measured.

**Tests.** `test_what_a_program_prints_to_a_closed_output_does_not_reach_its_store` in `bindings/tests/test_launchers.py`. It failed without the fix.
