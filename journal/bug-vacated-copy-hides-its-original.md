# A vacated copy hid its original from a resize

**Found by** a test of [the fix for copied stores](bug-copy-votes-as-its-original.md), in 3 of 3 runs. It was so before that fix too.

**How it showed.** A store was copied from b to d, and the job went on there. A resize then used b again. Another lost a host and put that rank on d. It said that no machine had a block, though b had, or stopped as *no majority*.

**Cause.** A store with the id of a rank's own counted as taken, unless it had once been a copy and had made a later promise. The original never was one, and both had made the same promise.

**Fix.** Every unlocked store of the job is reported. One with a rank's id is annexed if it votes under another name and is not behind.

**Test.** `a_resize_finds_an_original_that_was_used_again_though_a_rank_is_on_its_vacated_copy`, which stopped as *no majority* before.

**Cost.** Where locks do not reach across machines, a search for stores also reports those that ranks have.

**Not tried.** A search keeps one store for each id, so with three folders of one id it may keep the wrong one.
