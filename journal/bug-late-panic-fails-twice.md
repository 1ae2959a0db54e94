# A callback that panicked after another rank's got that failure twice

**Found by** a tester of the clients.

**How it showed.** Both ranks' callbacks panicked in a second reading, one early and one late. The late one's next call was *cancelled* too, so a loop that skips failed steps summed two steps.

**Cause.** A `push` had found the round ended, and stopped the chunk. A chunk that had stopped took no note of its callback's failure, and so withheld the round's as if it were news.

**Fix.** A chunk notes its first failure whenever that comes.

**Cost.** None.

**Test.** `a_panic_after_another_ranks_callback_has_failed_the_round_cancels_nothing`, which fails without the fix.
