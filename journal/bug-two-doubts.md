# Two calls in doubt: the next call was cancelled on one rank alone

**Found by** a tester of the clients.

**How it showed.** Rounds n and n + 1 were open, and the caller gave up on the later one first. `outcome` gave its failure, yet the next call was *cancelled* on this rank alone. A program that skips a failed step then paired two different steps, and their writes were summed.

**Cause.** The desk kept only the last round that had fallen in doubt, so the earlier one replaced the later.

**Fix.** That of [bug 13](bug-13-outcome-of-a-cancelled-call.md): the desk keeps the set of rounds in doubt.

**Cost.** None.

**Tests.** `the_failure_of_a_call_in_doubt_is_heard_though_an_earlier_call_fell_in_doubt_after_it`, in `desk/failures.rs`. It was written after the fix, and uses its new argument; the tester's script failed before and passes now.
