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

## The first warning waited for `dlopen`

**Found by** a tester of this fix.

**How it showed.** A rank was loading a library from a slow disk when its first warning was due. Its engine stopped, and the round failed as *unreachable*.

**Cause.** The engine started the thread for logs at the first line, and starting a thread takes a lock that `dlopen` holds.

**Fix.** The thread starts at the join, which fails if it cannot. Siblings: so does the thread that looks up the seeds' names, and for the closing thread see bug 23.
The search for rank 0's address (`net/bypass.rs`) needs no thread any more: it works out a socket's name (see bug 21).
Two threads still start after the join. A caller starts the one that drops an abandoned input, and holds nothing that the engine needs.
The one that notes a bare world's close starts when the sockets are gone, and [takes no lock of the loader's](bug-plugins-and-the-loaders-lock.md).

**Cost.** Every rank now has that thread, with its stack and malloc arena, and one more if a seed has a name. Not measured.

**Tests.** `a_first_warning_does_not_wait_for_a_library_that_is_being_loaded` in `logs/mod.rs`, and
`a_post_to_the_seeds_does_not_wait_for_a_library_that_is_being_loaded` in `config/seeds.rs`, and
`looking_for_rank_0_does_not_wait_for_a_library_that_is_being_loaded` in `net/bypass.rs`. All failed without the fix.

## An election waited for the program's `dlopen`

**Found by** a tester of this fix. A healthy rank fell silent at a restart, while another thread loaded a library from a slow disk.

**Cause.** A thread's first use of a thread-local variable with a destructor takes the loader's lock. `raft` has one, which a caller who drove the engine first met at a founding.

**Fix.** A thread uses that, and those of the logs, before it first turns the engine (`make_room` in `spare.rs`).

**Cost.** `rand` is a direct dependency, and must stay at `raft`'s version.

**Tests.** `a_caller_that_has_waited_for_a_round_can_hold_an_election_while_a_library_loads`, which fails without the fix.
