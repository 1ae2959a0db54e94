# Python's `checkpoint` dropped any exception of its `rounds`

**Found by** a tester of the clients.

**How it showed.** With `(p.wait() for p in begun)` as its rounds, one kill became *bad input*, and ended the job.

**Cause.** Every exception of that iterable was replaced by a complaint.

**Fix.** A round's failure or doubt is passed on, and makes no round, as does Ctrl-C. Any other exception is the cause of the *bad input*.

**Cost.** None.

**Test.** `a_checkpoint_passes_on_the_failure_that_its_iterable_of_rounds_has_met` in `bindings/tests/programs/outcomes.py`, which fails without the fix.
