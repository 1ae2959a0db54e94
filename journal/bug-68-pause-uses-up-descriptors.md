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
