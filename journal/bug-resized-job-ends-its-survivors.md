# A job that had resumed with `--resize` ended its healthy ranks

**Found by** an outside test of the operator's tools.

**How it showed.** Long after the resize, two of three hosts restarted without their disks. The third stopped as *no majority*, where it should have waited.

**Cause.** Each process reported its leave to resize in every later recovery. So the stricter rule applied, and its refusal stops all ranks.

**Fix.** That leave means nothing while any rank is running.

**Test.** `ranks_that_may_resize_wait_like_any_others_while_most_voters_are_refused`, which failed before.

**Cost.** None.
