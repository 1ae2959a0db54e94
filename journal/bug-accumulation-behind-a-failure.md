# An accumulation behind a failed round was cancelled on some ranks only

**Found by** a test of the C library.

**How it showed.** Each step began a scatter, opened an accumulation, waited for the scatter and finished. After one pause, only the rank that had added much was cancelled. Its repeated scatter then committed together with the others' accumulation.

**Cause.** A call is cancelled if its round is begun before the failure is heard. An accumulation begins its round with its first full buffer, or else at its end, which here came after the wait.

**Fix.** A call notes the last failure that had been heard when it was made. If a later one has been heard by the time its round begins, it is cancelled with that. The same holds for a callback, during which another thread may wait.

**Cost.** One more lock in each such call.

**Tests.** `an_accumulation_behind_a_failure_is_cancelled_however_little_was_added` and `a_callbacks_round_is_cancelled_behind_a_failure_that_another_thread_hears_meanwhile` in `crates/coscatter/tests/end_to_end/places.rs`. Seen to fail without the fix.

Beginning the round at once was not tried: a small accumulation would then be an input that can be read only once.
