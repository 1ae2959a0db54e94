# Ranks on a restored backup shut out the live ones

**Found by** the outside check of the rules for copies, and again by that of starts.

**How it showed.** One machine's command was run on a restored copy, with the live job's key and seeds. The live ranks stopped as *superseded*, and then the new ones as *mixed*. The job stood still.

**Cause.** Ages settled the seat, and timelines were compared only in the recovery after that.

**Fix.** Greetings and their answers carry the timeline. A process that hears of a running one on another timeline holds back, as one with a foreign commit does, and stops as *mixed* (`membership/directory/foreign.rs`).

**A sibling.** On a host whose old ranks were dead, those with a commit of the backup's test stopped alone as *forked*, and the others waited for them in their joins. If the job misses their predecessors, all now go to the roll call, which dismisses them together.
The first version stopped each rank by itself, and an older test showed that this strands siblings too.

**Tests.** `a_newcomer_on_a_restored_backup_leaves_the_live_process_of_its_rank_alone` and `all_ranks_of_a_host_on_a_tested_backup_stop_though_they_start_far_apart`.

**Cost.** Up to 22 bytes in a greeting. A restored job that starts beside a leftover of its original waits a few seconds for that to give way.
