# Bug T6: a join that timed out named 16 ranks, where one was missing

**Found by** the full chaos run that opened this round (seed 6002101).

**How it showed.** 17 ranks restarted with a join timeout of 1.5 s, while rank 0 was dead. Eleven named rank 0. Six named the first 16 other ranks.

**Cause.** A rank asked the seeds who is missing only from its sixth greeting on, 0.6 s after its store had opened. Its timeout runs from the call of `join`. The job's logs are lost, so that its stores opened slowly is inferred:
the seeds had heard from all six, and at the next start half of the ranks had not greeted them after 1.3 s.

**Fix.** A rank that is over 0.6 s old asks with every greeting, the first included. The chaos job, run again, then showed a second cause: all 17 named the same six ranks that had come late.
A seed passed on the list that another seed had given it, so two of them kept an old one going for ever. A seed now passes on only what survivors say, beside what it sees itself. The checker is unchanged. A rank that no seed answers at all still names those that it has not heard of.

With both fixes that job passed, in its one run. On a machine so busy that a store takes the whole 1.5 s to open, its rank is truly missing, and is named.

The first record also broke one more check: `coscatter status` found nobody at a seed, half a second after the ranks' start. That fits [another bug](bug-no-status-while-verifying.md) of a rank that is verifying its store, and is not fixed here.

**Cost.** The seeds answer up to five more posts for each rank whose store was slow. Not measured.

**Tests.** `a_rank_whose_store_took_a_second_to_open_names_only_the_missing_one_at_once` and `two_seeds_do_not_go_on_telling_each_other_that_ranks_are_missing_which_have_come`, in the simulator's `scale/absences.rs`. Each failed without its fix.
