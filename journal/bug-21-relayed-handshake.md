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

Taking a seed's port also kept ranks from joining. Now rank 0, while it lacks a seed of its machine, shows its address in the name of a local socket,
and ranks there that have waited for 2 s post to it as well (`net/bypass.rs`). So a job on one machine needs no seed's port, at its start or at a restart.
Having the launcher hold the port was left out: ranks would need a descriptor or a lock of the launcher's, which wrappers and containers lose, and other launchers would gain nothing.
A rank on another machine knows only the seeds' addresses. If strangers hold them all, nothing that it can dial leads to the job, so no fix is possible there. Any one seed is enough.

**Cost.** The wire changes: 32 bytes more for each post, and two passes of BLAKE3 at each end. Links are as before. A rank that is still posting to a seed of its machine
reads `/proc/net/unix` every 5 s, a piece at a time (see bug 29). Not measured.

**Tests.** In `net/tests/other_users.rs`, as two ordinary users: `another_user_at_a_seeds_port_can_neither_change_nor_read_the_posts_that_it_passes_on`
and `another_user_at_a_seeds_port_cannot_change_the_answer_to_a_question`. Both failed without the fix.
`a_post_that_is_damaged_or_too_long_is_not_delivered` writes its posts by hand, and now writes them in the new form.
`taken_seeds.rs` has `a_job_goes_on_by_another_seed`, and `ranks_of_one_machine_join_and_come_back_without_any_seed`, which fails without the way round.
