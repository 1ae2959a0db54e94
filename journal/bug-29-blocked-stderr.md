# Bug 29: a blocked stderr hung a round, or made a healthy rank unreachable

**Found by** the review that opened this round.

**How it showed.** A program that held `stderr().lock()` across a round hung when a warning was due. With output into a full pipe,
rounds failed as "rank 0 is unreachable".

**Cause.** The engine wrote its own lines, under Rust's lock of stderr.

**Fix.** Lines go into a bounded queue, and a thread of each world delivers them (`logs/`), to descriptor 2 without that lock. The engine never
waits. A caller gives the lines up to 1 s before its call returns, so that a program that exits next loses none; it does not wait for a
delivery that is over 0.5 s old. Siblings: the store's and the recorder's lines take the same way, and so do lines for the program's own
subscriber. A forked child that joins has its own world, and so its own thread.

**Cost.** A rank that has logged has one more thread; under `ulimit -v` or `-d` it has it from the start. Beyond 256 KiB of waiting lines, some are dropped
and counted. A subscriber gets values as text, and on that thread. Speed was not measured.

**Tests.** `tests/held_stderr.rs` and `tests/blocked_subscriber.rs` of `coscatter`, and `a_full_stderr_holds_up_no_round` in `bindings/tests/test_hosts.py`. All failed without the fix.
