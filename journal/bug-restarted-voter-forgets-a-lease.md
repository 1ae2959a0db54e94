# A voter that restarted after a failed move forgot its leases

**Found by** a review of the promises that fixes had changed.

**How it showed.** By reading. [A faster takeover](bug-late-takeover-in-a-move.md) let such a voter vote at once. A lease that only it and the lost host had recorded could then overlap the next.

**Cause.** It was taken for granted that every lease had been renewed without that voter. A paused taker renews nothing.

**Fix.** A voter that is shut out leaves the list of its leases in its launcher's logbook, and the next process of the rank takes it out. That votes early only if the list is of the roster's process,
is younger than a lease, and has no lease that still runs. Otherwise it waits for the timeout and 5 s, as before.

**Not chosen.** To save leases in the store costs a sync each second. A last message to the other voters would not show a process that has voted in between.

**Cost.** The wait is back for a voter that was killed or hung in the move, or is taken back late.

**Test.** `a_voter_that_has_lost_its_leases_in_a_failed_drain_votes_only_once_they_have_run_out`. The test of the faster takeover is unchanged.
