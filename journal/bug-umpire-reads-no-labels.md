# The simulator's umpire could not read the labels of blocks

**Found by** new seeds: 921000115 of `--fault-mix storm --checkpoints`, at ba49f6e3, "stopped without cause".

**Cause.** The stop was right. A rank had the blocks of another run, and had lost its state. The umpire had its own decoder of labels, which had not followed a change to them, and so saw no history on that disk.

**Fix.** It uses the node's decoder.

**Test.** `the_blocks_of_another_run_stop_a_newcomer_whose_state_is_lost`, which fails without the fix.

**A wrong guess** was that the job had blamed an empty disk.
