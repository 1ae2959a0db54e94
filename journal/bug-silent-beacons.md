# Reinstalled seeds still began afresh while two hosts of three were paused

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** an outside test of [the rule for seats](seats.md).

**How it showed.** The first hosts came back on empty disks just as two of the three spares paused for 7 s. They committed from step 1. If those spares rebooted instead, the new history won.

**Cause.** Only two voters greeted the seeds. The third would have given way too, since most voters did not confirm it.
The test of the fix then found that a waiting seed is on no roll. So it kept the claims of refused newcomers, and the paused members stopped for those.

**Fix.** All voters greet the seeds. A member of a job that has left its seeds holds its seat unconfirmed. Any other does so for a timeout, unless a voter's port is closed. A refused newcomer retracts its claim at the seeds.

**Test.** `one_live_voter_of_a_job_that_has_left_its_seeds_keeps_a_new_history_from_beginning_there` and `a_pause_of_most_voters_within_the_timeout_lets_no_new_history_begin`.

**Cost.** Up to twenty dials a second at each seed. A leftover of such a job must be killed before a new run can begin there, as a warning says.

## Still open

The new ranks may hear neither a voter nor [a launcher](bug-resuming-job-loses-to-empty-seeds.md), because those are cut off or down. They then begin from nothing, and win if the old job lacks a rank when the two meet.
Its ranks stop as *forked*, and its spares refuse to serve. Their stores stay whole. The test is `known_issue_a_job_that_lacks_a_rank_gives_way_to_a_history_that_began_unheard`.

**No rule can prevent the second history.** Take two runs in which the seeds' hosts start with the same commands, on empty disks, and hear from nobody else.

1. It is the job's first start. It must commit, with no spare in sight.
2. The job has moved to other machines, which are cut off.

The new ranks read the same bytes in both, so they commit in 2 too. A longer wait only needs a longer cut. It takes a word from outside: `--resize` in the command forbids a new history.

**Nor can one always pick the right history when they meet.** Both have given commits, so one must stop. In a third run, the operator has given up the hung job of 2, and has begun afresh on purpose.
Every process sees the same as in 2, but now the younger is the one that is wanted. So the loser stops with an error and keeps its stores, and the operator can start either.
