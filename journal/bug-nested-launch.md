# Bug: a launch inside a rank became one job with the outer one, and wrong sums committed

**Found by** a tester of the operator's tools.

**How it showed.** A rank's script ran `coscatter run`, or an outer launch started two as an ensemble. With no fault, one job's ranks replaced the other's, and both committed 1001 where one should get 2 and the other 2000.

**Cause.** The launcher took any seeds, key and store in its environment for the user's, though an outer launcher had made them.

**Fix.** A launcher gives its ranks digests of the job's seeds, and of a key and a store that it has made (`run/nesting.rs`). An inner one takes those out of its environment, and makes its own. A value that a script has changed stays.
So do a key and a store that the user has named: those mean the same to any two launches.

**Cost.** Inner launchers that form one job on several machines must be given `--seeds`, and are refused without.

**Tests.** `a_launch_inside_a_rank_has_its_own_seeds_and_shares_only_a_key_and_a_store_that_the_user_has_named` in `crates/coscatter-cli/tests/launcher.rs`, and
`a_launch_inside_a_rank_does_not_take_the_history_of_another` in `resuming.rs`. Both failed without the fix.

**A tester of this fix found** that after the printed command, which gives the default store as `--store`, an inner launch still took it, and its close removed the outer job's rounds. That store now counts as the launch's own too.
`a_launch_inside_a_rank_does_not_take_the_default_store_that_the_outer_one_resumes` (`launcher.rs`) fails without that.

## The default stores of inner launches

**Found by** a tester of the operator's tools.

| how it showed | cause | fix | test, in `resuming.rs` |
|---|---|---|---|
| A script gave its job a subfolder of the default store. An inner launch then resumed that job, and its close removed the rounds. | Only the exact folder was forgotten. | So is any `COSCATTER_STORE` that lies in it. | `a_launch_inside_a_rank_leaves_the_job_in_the_ranks_subfolder_of_the_default_store` |
| When the outer launch was killed, or its grace ended, an inner default store stayed, and no command was printed. The first fix caused this. | The inner launcher and its supervisor are killed 5 ms apart. | An inner launcher leaves a locked note in the outermost default store. That launch removes the stores of the notes that are left, or prints their commands. | `the_default_store_of_an_inner_launch_that_is_killed_is_removed_or_its_command_is_printed` |

Both failed without their fixes. An inner store inside the outer one would need no note, but the outer launch would then print its own command, which does not resume the inner job.

**Cost.** An inner launch resumes from a subfolder of the default store only with `--store`. An inner command may be printed twice.
