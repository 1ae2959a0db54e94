# Bug 06: `coscatter run` lost output, and exited with 0

**Found by** the review that opened this round.

**How it showed.** `coscatter run ... > >(gzip >log.gz)` left an empty file. On a full disk the output was dropped without a word. A non-blocking pipe that was full for a moment killed the ranks with SIGPIPE.

**Cause.** At its end the launcher killed all its children, also those that it had inherited across `exec`. The output thread took every error for a reader that had left, and told nobody.

**Fix.** The launcher kills only if the supervisor was killed, and then spares the children that it found at its start. The output thread waits on `EAGAIN`, closes a rank's pipe only on `EPIPE`, names any other error once and goes on draining. It tells the supervisor whether all was delivered: if not, an exit code of 0 becomes 1, or 141 if the reader left. Siblings: a descriptor that is not open for writing (Rust's `Stdout` hides that), `ulimit -f`, an error that NFS gives at `close` (not tried on NFS), a wait for the reader that a signal cuts short, and a rank's own `> >(tee log)`, which gets 2 s after a good end.

A line over 64 KiB was broken by a label. It now waits in a nameless temporary file, up to 1 GiB for all ranks together.

**Cost.** A job whose ranks leave children behind ends up to 2 s later. `coscatter run ... | head` now gives 141. Speed not measured.

**Tests.** The first six in `crates/coscatter-cli/tests/ending.rs`, and `long_lines_come_out_whole_and_lose_nothing` in `launcher.rs`. That replaces `an_endless_line_is_broken_and_loses_nothing`, which demanded that a line of 1 MB be broken; the same check is now made at the limit, in `run/output.rs`. All but the last failed without the fix.
