# Bug: a rank that hangs at the end of its join is named as *unreachable* only after two timeouts

**Found by** one of 90,000 new seeds of the simulator: 6007470 of *aftershock*, with gathers, at c1fe3c5.

**How it shows.** A restarted rank hangs just after its promise. After a timeout, the recovery ends without it, and a round fails as *restarted* and names it.
The next round fails as *unreachable* after another timeout: 4.4 s from the fault, where promise 12 allows 4 s at a timeout of 2 s. It costs only time.

**Cause.** By the trace: most voters must each see a whole timeout of silence, and one that has had nothing to send to the new process begins only in the new epoch.

**Fix.** With each heartbeat, the old epoch's voters ping up to 16 ranks that they know to have restarted, also under seal. The channel outlasts the epoch, so each has seen the whole silence when the new one begins.
A voter that has itself just restarted has no old epoch, and still begins late. That case was not staged.

**Test.** `a_rank_that_hangs_at_the_end_of_its_join_is_named_as_unreachable_in_time` hangs it at 60 moments. It failed before.
