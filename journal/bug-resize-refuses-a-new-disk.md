# `--resize` in the command of two hosts refused a new disk

**Found by** reading the rules of resizing, and then on real processes.

**How it showed.** The option had stayed in the command. The second host came back on an empty disk, and the start stopped as *no majority*. Without the option it went on.

**Cause.** The strict majority of a resize was asked of every start that had the option.

**Fix.** Ranks that return to a running job need only the usual quorum. At first that held for any start of the same size, which [weakened a promise](bug-declaration-splits-a-resizing-job.md).

**Test.** `test_two_hosts_with_the_option_take_a_new_disk_only_while_the_job_runs`.
