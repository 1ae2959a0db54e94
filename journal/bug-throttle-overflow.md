# The throttle panicked before any round trip had been measured

**Found by** the simulator, in *aftershock* seed 94, on the day that the throttle was written.

**How it showed.** A rank panicked with an overflow of a duration.

**Cause.** The best round trip starts as the longest duration, and a peer that has moved to the rank's own host adds no sample to it.

**Fix.** The sum saturates.

**Cost.** None.

**Tests.** A unit test, which went when [the throttle was rewritten](bug-43-news-behind-bulk.md). That sum is no longer made.
