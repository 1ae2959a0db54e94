# Bug 24: in Python, a gather in a callback hung every rank

**Found by** the review that opened this round.

**How it showed.** `World.gather` and a pattern's rounds made a round of their own early in a callback, and waited for ever later.

**Cause.** The interruptible way to make a request lacked the check for a callback.

**Fix.** It has the check. So has `wait`, in every language, which was suspected: it could give an earlier round's failure before or after the callback's own round had begun,
which decides whether that is cancelled. In C and Python the round stays open; in Rust it goes on as a dropped one does.

**Cost.** A callback can no longer wait for an earlier round.

**Tests.** `a_callback_is_refused_every_call_that_waits` in `waits.py` and `a_wait_in_a_callback_is_refused_and_leaves_its_round_open` in `callbacks.c`, which fail without the fix.
`a_wait_in_a_callback_is_refused_and_its_failure_is_not_missed` in `end_to_end/on_demand.rs` does too.
