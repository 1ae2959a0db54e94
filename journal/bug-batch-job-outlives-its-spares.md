# A batch job with no spare left held its nodes until its time limit

**Found by** an outside test of the manual on a real Slurm. A rank failed, and failed again on the only spare. The others waited for it for ever.

**Cause.** With spares, Slurm is told to outlive a node. No launcher had a limit on how long another's ranks may be away.

**Fix.** `coscatter run --max-absence`, which the script sets to the join's timeout. The script also refuses spares for fewer than three workers.

**Test.** `test_the_job_ends_once_no_spare_is_left_for_a_lost_rank` in `bindings/tests/test_batch_script.py`, which fails on 0.2.0.

**Cost.** Each such launcher asks one voter four times a second, and less often in a large job. A voter must be left to answer.

**Not chosen.** Counting the launchers that have exited misses nodes that die.
