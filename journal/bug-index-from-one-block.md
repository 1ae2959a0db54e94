# `last_checkpoint` was *unavailable* though the rank had the index

**Found by** a test of the store, as a lead. The test below reproduced it.

**How it showed.** A rank's own part of the checkpoint was deleted, and its partner was dead. It could not learn of the checkpoint, and so restored no other rank's items either.

**Cause.** Every block has the index. The search passed over a block that was lost, but ended at one that was out of reach.

**Fix.** The blocks that the rank holds come first, and three that are out of reach are passed over.

**Cost.** A rank that is cut off, and has no sound block, can take four timeouts to say so.

**Tests.** `the_last_checkpoint_is_known_from_a_copy_while_the_ranks_own_part_is_out_of_reach`.
