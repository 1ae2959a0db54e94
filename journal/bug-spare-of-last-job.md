# The spare of a closed job joined the next one

**Found by** an outside test of starts and restarts. Two cases ran in turn with the same seeds and key. The first one's spare took over a host of the second, with the old input, and the sum was wrong.

**Cause.** A spare took any job of its key and size for the next world of its launch.

**Fix.** Replies name the job's history. A spare or a drain keeps to the first that it hears, and takes another as the end of its own.

**Test.** `test_a_spare_ends_with_its_job_though_the_next_has_the_same_seeds_and_key` in `bindings/tests/test_moves.py`, which fails on 0.2.0.

**Cost.** A script that runs several jobs in turn needs a spare for each.
