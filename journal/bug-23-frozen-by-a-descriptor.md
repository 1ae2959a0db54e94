# Bug 23: another user froze a rank with one byte

**Found by** the review that opened this round.

**How it showed.** A stranger sent the rank's local socket a byte with a descriptor whose last close blocks (`SO_LINGER`).
The engine stood still in `recv`, and every round failed as *unreachable* until the stranger let go.

**Cause.** Anybody can connect to an abstract socket, and the kernel closes discarded descriptors on the thread that reads or closes it.

**Fix.** Both ends of a local connection check `SO_PEERCRED` before they read, and talk only to their own user and root.
From Linux 6.16 on, `SO_PASSRIGHTS` keeps descriptors out until then. On older kernels they may have arrived, so a thread with a private
copy of the descriptor table makes the last close by exiting, for which the kernel does not linger (`net/other_users.rs`).
If a sandbox allows no such copy, up to 64 threads close in the ordinary way, and beyond that local links wait; SECURITY.md says so.
A socket with a path in a private folder was not chosen: it needs a folder that all ranks share, and a kill leaves it behind.

Siblings, all fixed: connections that still wait when the listener closes; the trial connection at the start, whose `accept` could take
a stranger's; and a stranger who takes a dead rank's name, which now counts as nobody listening.

**Cost.** Three more system calls at each end of a local link, and a brief thread for up to eight connections of other users that have sent something.
Ranks of different users with one key are now different hosts. Not measured.

**Tests.** In `net/tests/other_users.rs`, as two ordinary users: `descriptors_that_another_user_sends_hold_up_neither_a_rank_nor_its_end`,
`another_user_who_takes_a_dead_ranks_name_hears_nothing_and_hides_no_death` and `ranks_of_two_users_with_one_key_are_two_hosts`.
Without the fix two failed, and the first stood still for over a minute. The first two
imitate older kernels and containers with seccomp. No real older kernel was tried.

## The closing thread could be used against the rank

**Found by** a tester of this fix.

**How it showed.** While the program was in `dlopen`, one byte from another user stopped the engine. A flood of bytes grew a rank by
up to 196 MiB for good, so that under `ulimit -v` no round committed again.

**Cause.** The closing thread was the C library's. Starting one takes the loader's locks, and each that overlaps another maps a stack and a malloc arena.

**Fix.** Where `SO_PASSRIGHTS` has kept descriptors out, the socket is simply closed. Elsewhere the thread comes from a bare `clone` without
`CLONE_FILES`, one at a time, on 16 KiB of heap. It takes no lock and allocates nothing. It needs no `unshare` either, so the 64 ordinary threads above are gone.
Sibling: sockets for which no thread could start were leaked, and after 64 the rank made no local link again. They are now tried again at each turn.
A thread that waits from the join on was not chosen: only an exit skips the linger, so it could serve once.

**Cost.** Not measured. Valgrind, qemu-user and musl may refuse such a `clone`, which only a stranger on a kernel before 6.16 brings about. None of them was tried.

**Tests.** In the same file: `another_users_bytes_do_not_have_a_rank_wait_for_a_library_that_is_being_loaded`, `another_users_bytes_take_no_address_space`
and `local_links_are_made_again_after_another_user_came_while_no_thread_could_start`. All failed without the fix.

## Open: before Linux 6.16, while no thread can start

At `ulimit -u`, 64 connections of a stranger wait to be closed, and the rank then makes no new local link until a thread can start.
These ways were weighed, and none was built. A close on an existing thread blocks that thread for as long as the stranger likes. Sending the sockets on to a socket of our own counts against the
descriptors in flight, which the pools need. A signal would end the linger, but takes a handler in the program's process. Sockets in a private folder would lift it, at the price given above.
A second look found no better way. A thread that is started beforehand serves once, since only its exit skips the linger, and one that only keeps a place under the limit loses it to any other thread or process of the user.
A helper process could end the linger with a signal of its own, but would need the rank's descriptors, and so keep its locks and sockets beyond its death. Receiving the descriptors to turn their linger off races with the sender, who can turn it on again.
`known_issue_before_linux_6_16_another_user_stops_new_local_links_while_no_thread_can_start` shows it.
