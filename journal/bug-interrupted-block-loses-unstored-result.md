# Ctrl-C at the end of `with world.begin(stored=False)` lost the result

**Found by** reading, and then shown with two Python ranks.

**How it showed.** The round committed, and the other rank had its `out`. The interrupted rank's was unchanged, as it should be. But `outcome` gave it no commit to open, as it does after an interrupted `scatter`.
So that rank could not have the step's result, and could not repeat the step alone.

**Cause.** The exception drops a round that has no name. The node kept an unstored result only for a call in doubt, and a dropped call's answer was thrown away.

**Fix.** The unstored result of any dropped round can be opened until the next collective call, in every language. That covers an exception within the block, and `world.begin(...).wait()`.
The node hears of the drop (`Request::Abandon`). An answer that it has already given goes back to it, ahead of any question.
The first version missed an answer that was still queued in the node, as the second test showed.

To give the round up at the interruption, as `scatter` does, was weighed. It would fail rounds that are promised to stay open.

**Cost.** Such a result keeps its memory until the next call.

**Tests.** `an_interruption_at_the_end_of_a_block_leaves_its_unstored_result_to_be_opened` and `an_unstored_round_that_is_dropped_before_its_commit_can_be_opened_until_the_next_call` in `bindings/tests/programs/outcomes.py`. Both fail without the fix.
