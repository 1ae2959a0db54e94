# Bug 39: threads that read at once passed the bound, and starved each other

**Found by** the review that opened this round.

**How it showed.** 64 reading threads took 484 MiB against a bound of 264. On a slow link, 20 of 32 reads were *unavailable* while their owner answered. 64 threads that took turns at scatters also passed a small bound.

**Cause.** Each read had two batches of its own. A question's three timeouts ran while it only waited for its turn at the holder. And malloc keeps a round's buffers for each thread that has driven the engine.

**Fix.** One read at a time has whole batches. Short reads go on beside it with batches of a 128th, and so do long ones once it has been stuck for 0.25 s: about 60 of them, or fewer among thousands of ranks. The buffers stay with those seats, and further reads wait their turn, until the deadline. (At first all long reads took turns. A tester of that fix showed that a read of a paused owner then made a healthy one *unavailable*.) Any values from a holder renew the patience of the questions that queue for it. Only the first two threads that call may drive the engine.

**Cost.** Long reads of several threads take turns, or need many more round trips. A long read's buffers stay resident afterwards, within the budget. A third thread's tiny rounds pay a hand-over to the engine's thread. Not measured.

**Tests.** `many_threads_that_read_at_once_and_take_turns_at_scatters_stay_within_the_bound`, in `end_to_end/peaks.rs`, and `a_read_that_waits_its_turn_behind_others_is_not_refused_while_their_holder_answers`, in `results/tests/mod.rs`. Both failed without the fix. `reads_that_wait_for_a_paused_owner_hold_up_no_read_of_another`, in `end_to_end/crashes.rs`, failed with the first fix.
