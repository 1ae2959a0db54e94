# A sparse result took the memory of its whole block

**Found by** a test of the data path.

**How it showed.** 305,000 cells of a block of 2^28 took 2 GiB, if 300,000 of them were at its front.

**Cause.** An owner multiplied what its first sweeps held by up to 128, and made the block dense on that guess. Each later stray cell then made a huge page resident. A fetch guessed in the same way.

**Fix.** Both guesses are gone. A block becomes dense once its spans hold a sixteenth of it. Small pages for a guessed array were weighed, but a stray cell would still take 4 KiB.

**Test.** `test_a_crowded_front_does_not_make_a_sparse_block_dense`, which finds 2,105 MiB on release 0.2.0. The test that asserted the guess now asserts the rule.

**Cost.** At first, a dense block that found no spare array moved a sixteenth of itself in one turn, which [once took](catching-up.md) 390 ms for 3 GB.
A second reading of the changed test found that nothing guarded against that any more. Each insert now moves at most 2^19 values (`block/moving.rs`), so up to a fourteenth of a block is packed first.
That was not timed. The test is `a_block_becomes_dense_without_one_long_move_and_has_its_values_wherever_it_ends`.

**What stays.** A block with a thick span still takes the spare array of an expired dense result, which the rank holds anyway.
