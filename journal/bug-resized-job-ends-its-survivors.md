# A job that had resumed with `--resize` ended its healthy ranks

**Found by** an outside test of the operator's tools.

**How it showed.** Long after the resize, two of three hosts restarted without their disks. The third stopped as *no majority*, where it should have waited.

**Cause.** That refusal stopped all ranks, where *stores missing* stops only the newcomers. And each process reported its leave to resize in every later recovery.

**Fix.** Only the newcomers stop. Only they report that leave, so ranks that start without the option can have their stores declared lost.

**A fix that was undone.** The leave meant nothing while any rank was running. In `test_a_resize_beside_survivors_refuses_most_voters_on_empty_stores_and_those_go_on_alone` all ranks then stopped as *log lost*.
By reading, that is what a plain start gets if no survivor can vouch for the log. Only the rule for resizes puts *no majority* first.

**Tests.** `ranks_that_may_resize_wait_like_any_others_while_most_voters_are_refused`, which failed before. The test above had demanded that the survivors stop, and now demands that they wait.

**Cost.** Survivors that are not wanted must be ended by hand.
