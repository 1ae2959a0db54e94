# Open: a copy that was never used hides its original from a resize

**Found by** a recheck of [the fix for vacated copies](bug-vacated-copy-hides-its-original.md), in 2 of 2 runs.

**How it shows.** A store is copied from b to d, but the job goes on with b. A resize then loses a host, and puts that store's rank on d. It stops as *no majority*, though b is in the job too. No store is changed.

**Cause.** Both folders vote under one name, so the original passes for taken. The copy counts as a lost voter.

**No fix was tried.** It would let a start hold two stores of one name, which changes how voters are counted, and belongs in the model check first.

**Test.** `known_issue_a_resize_finds_an_original_though_a_rank_is_on_its_unused_copy`.
