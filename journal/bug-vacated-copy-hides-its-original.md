# A vacated copy hid its original from a resize

**Found by** a test of [the fix for copied stores](bug-copy-votes-as-its-original.md), in 3 of 3 runs. It was so before that fix too.

**How it showed.** A store was copied from b to d, and the job went on there. A resize then used b again. Another lost a host and put that rank on d. It said that no machine had a block, though b had, or stopped as *no majority*.

**Cause.** A store with the id of a rank's own counted as taken, unless it had once been a copy and had made a later promise. The original never was one, and both had made the same promise.

**Fix.** Every unlocked store of the job is reported. One with a rank's id is annexed if it votes under another name and is not behind.

**Test.** `a_resize_finds_an_original_that_was_used_again_though_a_rank_is_on_its_vacated_copy`, which stopped as *no majority* before.

**Cost.** Where locks do not reach across machines, a search for stores also reports those that ranks have.

**The first fix was incomplete.** A search kept one store for each id. We guessed that this mattered only with three folders, but a recheck showed it with two, if no rank is on either, in 5 of 8 jobs.
It now keeps one for each name under which a store votes. `a_resize_finds_an_original_beside_its_vacated_copy_if_no_rank_is_on_either` failed before.

[A copy that was never used](bug-unused-copy-hides-its-original.md) still hides its original.
