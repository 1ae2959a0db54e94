# A store that a rank had left passed for its current one

**Found by** a test of [a repair](bug-restart-on-replaced-stores.md) to the rule for missing stores.

**How it showed.** A rank was started on a store that it had left, and that start was killed. Then the other holder of its blocks lost its files. The next start gave the blocks up unasked, though they were whole on the rank's newer store.

**Cause.** Logs of real processes showed that the killed start had saved its epoch on the stale store, and had fetched nothing. A store counted as current once it had the last epoch.
The same mistake stood in three more places. A block that went missing while ranks caught up was given up with no check. An annexed store has the epoch too. And after a resize nothing recalled the stores that were left behind.

**Fix.** `history/state/custody.rs`. Each store records the epochs in which it *answers for* its rank. One that takes another's place does so only once all ranks have caught up, or the other is declared lost.
Until then no block is given up: a start stops as *stores missing*, and so does a rank that finds one gone while it catches up.

Each epoch also records the blocks that it has given up. That ends two needless declarations: after a kill in a start, and when one host is replaced while an earlier loss is kept. Such a job can now be resized, too.

**Tests.** In `scenarios/recovery/halves.rs`: `a_store_that_a_rank_had_left_does_not_pass_for_its_current_one_after_a_kill_in_a_start`, `a_block_that_goes_missing_while_ranks_catch_up_is_not_given_up_without_the_replaced_store`, and the two that were expected to fail.
`cargo xtask model custody` checks the rule both ways, for lost blocks and for needless stops, and finds each old mistake when it is planted.

The other checks had been lax. The umpire now accepts *stores missing* only if every named rank has had another store, and some block was on no disk since the last complete recovery. The main model declares a loss only where a quorum is lost.

**Cost.** The state has format 7, which 0.2.0 refuses. A replaced store saves once more. If the last copy of a block turns out to be damaged while a new store catches up, ranks that should hold it stop, a survivor too, and the job needs a declaration. It used to go on without the block. No rank can tell whether the replaced store still has it, and the model's `OnlyAtTheStart` loses it where it does.
A state records at most 512 runs of lost blocks, and asks again for any beyond those. An earlier release's job that lacks a block, and has no commit in its last epoch, needs one declaration.

**What failed.** The first repair counted a store that had promised the last epoch's number, and lost blocks more often. Undoing it was not enough. A number does not say which epoch was promised, so the record is of ids.

**A test of this fix** found four more:

| how it showed | cause | fix |
|---|---|---|
| A new store that had only taken in another rank's blocks passed for current. | A block of the last commit stood for a vote, whoever had stored it. | It counts only in a store that has promised that epoch as a rank's own: `a_new_store_that_has_only_taken_in_another_ranks_blocks_does_not_pass_for_current`. |
| So did a folder that 0.2.0 had annexed. | Every upgraded store answered for its rank. | It needs such a vote too: `a_store_that_was_annexed_does_not_pass_for_its_ranks_current_one`. |
| A store was refused if 0.2.0 had been killed while upgrading it. | Its state has only a memory, which the new step did not expect. | `a_state_of_format_6_may_have_only_its_memory` |
| While a lost block was kept, any left-over folder with a kept block stopped a start. | A rank knew only that some block was lost. | It hears which. Comparing with the recorded losses came first, and [hid a good copy](bug-earlier-loss-hides-a-good-copy.md). |
