# Bug 68: one short pause used up a rank's descriptors, and the job committed no more

**Found by** a tester of the core at many ranks.

**How it showed.** Under a limit that the join had accepted, a rank that all were reading from was paused for 0.7 of the timeout.
It then held a socket to nearly every rank, and each later round failed as *disk*: "Too many open files".

**Cause.** After half the timeout, every waiting channel also dials its peer off the rails. The rank admitted them all, and no link was ever closed.

**Fix.** A rank shares out what its limit leaves beside its rails and 32 other files. Links off the rails get a quarter, whichever end dials, and
the least recently used makes room for a new one. To the core that is a broken link. Siblings: the two rooms at the door and the posts
get at most a quarter each, so neither a burst nor strangers can take the store's descriptors; and the join counts a rank's true rails,
of which one on a small host has more than hosts + ranks on the host.

**Cost.** Under a tight limit fewer connections are made at a time, and a link off the rails may be dialled again. A job of uneven hosts may be refused a limit that it
was given before. Not measured.

**Tests.** `a_pause_that_has_all_ranks_dial_one_leaves_it_descriptors_for_its_store` in `tests/end_to_end/ordinary_users.rs`, and
`links_off_the_rails_make_room_for_each_other_whoever_dials_and_those_on_them_stay` in `net/tests/links.rs`. Both failed without the fix. The join's new count has no test.

## The program's own descriptors were not counted

**Found by** a tester of this fix.

**How it showed.** A program held 900 of its 1,024 descriptors. After one pause, every round failed as *disk* again.

**Cause.** The shares were taken from the whole limit.

**Fix.** They come from what the program leaves, by `/proc/self/fd`. Since it can open more later, they are worked out again at most every 100 ms, while connections
arrive, posts go out or links off the rails exist. Links beyond a smaller share are closed. The join's checks, and the soft limit that it asks for, count what
the program holds then. Without `/proc` nothing is counted, as before.

**Cost.** A count is one `stat`, or before Linux 6.2 a listing of the descriptors, which was not run. A join may be refused that was not before. Not measured.

**Tests.** `a_pause_leaves_descriptors_for_the_store_also_where_the_program_has_opened_most_of_them` in `tests/end_to_end/ordinary_users.rs`, and
`the_descriptors_that_the_program_holds_at_the_join_count_against_the_limit` in `net/tests/confined.rs`. Both failed without the fix.

## Silent strangers kept descriptors that the store needed

**Found by** a tester of this fix. Under a steady flood, rounds failed as *disk* once the program had opened 900 files.

**Cause.** When the door's share shrank, it only threw out one visitor for each that it let in.

**Fix.** The silent beyond the new share go at once.

**Cost.** A rank among them dials again.

**Tests.** `the_silent_give_up_their_descriptors_when_the_door_gets_fewer` in `net/tests/strangers.rs`, which fails without the fix.

## Each world of a process counted on the whole limit

**Found by** a tester of the second fix.

**How it showed.** 32 ranks under `ulimit -n 128` were allowed a third world, whose first round failed as *unreachable*.

**Cause.** Other worlds' sockets counted neither as the program's nor as this world's.

**Fix.** A world claims what its rails and its store need, once its roster is known. A join counts the others' claims, and not their sockets, since links are made late. What nobody has claimed is shared equally.

**Cost.** A later world may be refused. The soft limit is raised by 2,048 for each world. A forked child that joins a world counts its parent's claims too.

**Tests.** `the_worlds_of_one_process_share_its_limit_on_descriptors` in `net/tests/confined.rs`, which fails without the fix.
The two tests of a pause slept for 9 s of a timeout of 14 s. On a busy machine that could be too long, or end before anybody had dialled. They now resume the rank once 81 connections wait
at its listener, and have 15 s to spare.

## A limit that was lowered for a while ended a running rank

**Found by** the outside check. The join's check was repeated at each epoch, and its failure was final.

**Fix.** It is repeated only if a roster needs more descriptors than the world has been granted.

**Tests.** `a_limit_that_is_lowered_after_the_join_does_not_end_a_rank_at_the_next_epoch` in `net/tests/confined.rs`, which fails without the fix.

A tester of the clients found that a restart on a new host still ended it so. Now no check of a limit ends a rank that has joined: it warns, for descriptors and for the room for pools.
`a_lowered_limit_on_descriptors_does_not_end_a_rank_when_another_restarts_on_a_new_host` in `end_to_end/disks.rs` fails without that.
