# An exception in an accumulation hid the round's failure, and two steps were summed

**Found by** a test of [an earlier fix](bug-accumulation-loses-exceptions.md). No release had it.

**How it showed.** One rank raised in its block while another was paused. The others repeated the step as *unreachable*, that rank went on, and all committed 1200 for 300.

**Cause.** That fix kept every other failure for the next call, so one failed round cost this rank two calls.

**Fix.** If the round is still open when the block ends, any failure but bad input is raised in the exception's place, as in 0.2.0. So is a cancellation behind an earlier round's bad input, which a test of this fix found hidden, in 0.2.0 too.

**Test.** `an_exception_in_an_accumulation_hides_no_other_failure`, which fails without the fix.
