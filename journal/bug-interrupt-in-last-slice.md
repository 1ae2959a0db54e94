# Ctrl-C in the last 50 ms of a wait threw the call's result away

**Found by** a tester of the clients.

**How it showed.** A rank that repeated `wants_checkpoint`, `shared` or `grid` after Ctrl-C, as their documents say, made a new round: a *mismatch*.

**Cause.** A wait ran Python's handlers only after a slice without an answer. Otherwise the call succeeded, and Python raised in the place of its result.

**Fix.** Handlers run at the end of every slice, before the answer is taken. A signal in the microseconds between that and the return still comes after the call, as the reference says.

**Cost.** Such a call takes the GIL once more. Not measured.

**Test.** `an_interruption_within_a_brief_wait_leaves_the_call_to_be_made_again`, which fails without the fix.
