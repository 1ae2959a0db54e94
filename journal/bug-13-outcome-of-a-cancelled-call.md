# Bug 13: `outcome` gave another call's commit for a cancelled call in doubt

**Found by** the review that opened this round.

**How it showed.** A gather behind an open scatter ended in doubt as round 2. The scatter failed, and its retry committed as round 2. `outcome(2)` then said *committed*, though the gather's output had never been written. And on a resumed rank, asking about a failure from before the join got the retry of a call in doubt cancelled, on that rank alone.

**Cause.** *In doubt* hands out a provisional number, which a cancellation frees. The only record of the cancellation went with the next call. The desk knew only the last round in doubt, and took any failure up to that for the caller's own.

**Fix.** The node remembers each cancelled call in doubt (`Void` in `node/calls.rs`). `outcome` gives *cancelled* for its number until the caller has been told so and has called again, or until a later call is in doubt under that number, which is then the one that a caller would ask about. `open` has a request of its own, and always means the round. A `close` that took the number does not pass for the call either. The desk keeps the set of rounds in doubt, and only a question about one of those hands a failure over.

**Cost.** Two small maps. A caller that never asks about its cancelled call, and later asks about the number, is told *cancelled* though the round committed: `open` and `kept` show the round.

**Tests.** In `end_to_end/rounds.rs`, `a_cancelled_call_in_doubt_is_not_given_the_commit_of_the_call_that_took_its_number` and `asking_about_a_failure_from_before_the_join_does_not_cancel_the_retry_of_a_call_in_doubt`, which both failed without the fix. `a_cancelled_call_in_doubt_does_not_pass_for_the_close_that_took_its_number` and `of_two_calls_in_doubt_under_one_number_the_later_is_asked_about` hold its edges.
