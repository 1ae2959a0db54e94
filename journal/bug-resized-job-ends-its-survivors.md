# Open: a job that has resumed with `--resize` ends its healthy ranks

**Found by** an outside test of the operator's tools.

**How it showed.** Long after the resize, two of three hosts restarted without their disks. The third stopped as *no majority*, where it should have waited.

**Cause.** Each process reported its leave to resize in every later recovery. So the stricter rule applied, and its refusal stops all ranks.

**A fix that was undone.** The leave meant nothing while any rank was running. The survivor then waited, as it should.
But in `test_a_resize_beside_survivors_refuses_most_voters_on_empty_stores_and_those_go_on_alone` all ranks stopped as *log lost* instead of *no majority*. That was not traced.

**Test.** `known_issue_ranks_that_may_resize_wait_like_any_others_while_most_voters_are_refused`.
