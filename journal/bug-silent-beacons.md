# Reinstalled seeds still began afresh while two hosts of three were paused

**Found by** an outside test of [the rule for seats](seats.md).

**How it showed.** The first hosts came back on empty disks just as two of the three spares paused for 7 s. They committed from step 1. If those spares rebooted instead, the new history won.

**Cause.** Only two voters greeted the seeds. The third would have given way too, since most voters did not confirm it.
The test of the fix then found that a waiting seed is on no roll. So it kept the claims of refused newcomers, and the paused members stopped for those.

**Fix.** All voters greet the seeds. A member of a job that has left its seeds holds its seat unconfirmed. Any other does so for a timeout, unless a voter's port is closed. A refused newcomer retracts its claim at the seeds.

**Test.** `one_live_voter_of_a_job_that_has_left_its_seeds_keeps_a_new_history_from_beginning_there` and `a_pause_of_most_voters_within_the_timeout_lets_no_new_history_begin`.

**Cost.** Up to twenty dials a second at each seed. A leftover of such a job must be killed before a new run can begin there, as a warning says.

**Still open.** The new ranks may hear no voter at all, as behind a cut. They then begin from nothing, and win if the old job lacks a rank when the two meet. Its ranks stop as *forked*, with their stores whole.
Its hung leftovers would look just the same: `known_issue_a_job_that_lacks_a_rank_gives_way_to_a_history_that_began_unheard`.
