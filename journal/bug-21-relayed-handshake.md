# Bug 21: another user read a job's values and changed its committed sum

**Found by** the review that opened this round.

**How it showed.** A user without the key listened at the seed's port before a rank did, and passed rank 1's post on with
another port on its card. Rank 0 dialled that port, and the stranger relayed the link. Both ranks committed a wrong sum.

**Cause.** The handshake proved the key, but the post behind it had only a CRC-32C, which anybody can keep while changing bytes.

**Fix.** A post is encrypted and followed by a MAC, both keyed by the job's key and the whole handshake. Cards can't be altered, so
links go only to ports that ranks hold. Siblings: the answer to `coscatter status` is guarded in the same way, which also covers
posts that go round a tunnel; and a local link is made only with the same user or root (bug 23), so a relay gets no pool.
Tying the handshake to the dialled address was left out: it would refuse seeds behind a forwarded port, and a relay now learns only
who posts, when, and how much.

Taking a seed's port also kept ranks from joining. Now rank 0, while it lacks a seed of its machine, also listens at a local socket,
and ranks there that have waited for 2 s post to that as well (`net/bypass.rs`). So a job on one machine needs no seed's port, at its start or at a restart.
Having the launcher hold the port was left out: ranks would need a descriptor or a lock of the launcher's, which wrappers and containers lose, and other launchers would gain nothing.
A rank on another machine knows only the seeds' addresses. If strangers hold them all, nothing that it can dial leads to the job, so no fix is possible there. Any one seed is enough.

**Cost.** The wire changes: 32 bytes more for each post, and two passes of BLAKE3 at each end. Links are as before. Not measured.

**Tests.** In `net/tests/other_users.rs`, as two ordinary users: `another_user_at_a_seeds_port_can_neither_change_nor_read_the_posts_that_it_passes_on`
and `another_user_at_a_seeds_port_cannot_change_the_answer_to_a_question`. Both failed without the fix.
`a_post_that_is_damaged_or_too_long_is_not_delivered` writes its posts by hand, and now writes them in the new form.
`taken_seeds.rs` has `a_job_goes_on_by_another_seed`, and `ranks_of_one_machine_join_and_come_back_without_any_seed`, which fails without the way round.

## Another user's sockets stalled the look for rank 0

**Found by** a tester of this fix.

**How it showed.** A stranger bound 60,000 local sockets whose names share a bucket of the kernel's table. After rank 0 was killed, the others stood still for up to a minute.

**Cause.** Rank 0 showed its address in a socket's name, for which the engine searched `/proc/net/unix`. Reading that is quadratic in the length of a bucket.

**Fix.** No table is read. Rank 0 listens under a name that follows from the key, the seeds and the current second, and the others post to that of this second or of the two before.
A stranger who takes a dead rank 0's name gains a second. Reading on a thread was not chosen: the stranger could then still hold up a join.
`coscatter status` still lists the table, and SECURITY.md says so.
The tester's run now heard of the kill in 0.97 s and committed 0.18 s after the restart, with under 0.05 s of any engine's time in the kernel.

**Cost.** While rank 0 lacks a seed, it renews one listener a second. Ranks of another user, or without local sockets, now need a seed. Not measured.

**Tests.** `a_post_reaches_a_restarted_rank_0_with_no_file_read_though_another_user_has_its_seed_and_its_names` in `net/tests/other_users.rs`, which fails if the table is opened.
`a_job_goes_on_by_another_seed` would have passed by the way round alone, so each rank now has a taken seed of its own, which rules that out.
