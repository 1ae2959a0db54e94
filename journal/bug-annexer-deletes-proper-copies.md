# A rank could delete the proper copies in a folder that it had once annexed

**Found by** reading the code that empties annexed stores.

**How it showed.** Only in a test of the store. A rank annexes a folder and lets it go. Another rank is restarted on that folder, joins, and ends. The first then hears that both holders have a block, and deletes its file there, which is now one of those two copies.

**Cause.** It took a folder that nobody had locked for one that nobody had used.

**Fix.** It deletes nothing unless the folder's state is still the one that it saved there.

**Test.** `the_blocks_of_an_annexed_store_stay_once_a_rank_has_had_it_as_its_own`.
