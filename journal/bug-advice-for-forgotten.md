# The advice for *forgotten* sent one slow rank back alone, and two steps were summed

**Found by** a tester of the clients.

**How it showed.** One rank was slow to call for 300 deadlines of the others, and heard *forgotten* where they had heard *gave up*. It went back to its checkpoint, as restart.md's table said. They did not.

**Cause.** The table was wrong. *Forgotten* is the one fault that ranks don't hear alike, so no rank may change its place for it. Nor need it: the log always keeps the last restart's reason.
The error's own text, `Fault::is_restart` and Tidewater had it right.

**Fix.** The table says to call again. The library is unchanged: to keep every reason would let the log grow without bound. The tester's script has the old advice built in, and passes once that is changed.

**Cost.** None. A program that followed the old advice must be changed.

**Tests.** `users_are_sent_back_to_a_checkpoint_only_for_faults_that_all_ranks_hear` reads the table, and was seen to fail on the old one. `a_rank_that_sleeps_through_many_failures_still_hears_of_the_restart_among_them`
holds the log to what the table now says. Both are in `model/ledger/tests.rs`.
