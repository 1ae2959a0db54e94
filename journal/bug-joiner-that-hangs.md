# Bug: a rank that hangs at the end of its join is named as *unreachable* only after two timeouts

**Found by** one of 90,000 new seeds of the simulator: 6007470 of *aftershock*, with gathers, at c1fe3c5.

**How it shows.** A restarted rank hangs just after its promise. After a timeout, the recovery ends without it, and a round fails as *restarted* and names it.
The next round fails as *unreachable* after another timeout: 4.4 s from the fault, where promise 12 allows 4 s at a timeout of 2 s. It costs only time.

**Cause.** By the trace: most voters must each see a whole timeout of silence, and one that has had nothing to send to the new process begins only in the new epoch.

**Still open.** No fix was tried. Voters would have to watch a process that is not yet in their epoch, and there was no time to check such a change to the recovery.

**Test.** `known_issue_a_rank_that_hangs_at_the_end_of_its_join_is_named_as_unreachable_after_two_timeouts` in `scale/scenes/newcomers.rs` is expected to fail.
