# Bug: a rank joined another world of its launch, and wrong sums committed

**Found by** a tester of the clients, and one of the operator's tools.

**How it showed.** In a sweep, a crashed rank's next case was taken for its restart. A restarted rank that skipped a world landed in it all the same. A rebooted machine began with its
first world, and joined the second. A rank that was restarted as a close committed brought that store to the next world. With no fault, a second `mpirun` job with the same key file shut out the first.

**Cause.** The worlds of a launch share key, seeds and name. The fixes of [10](bug-10-derived-keys-recur.md), [59](bug-59-second-world-resumes-the-first.md) and
[a restart in a later world](bug-restart-in-a-later-world.md) each looked at one folder, and nothing on the wire said which world a rank meant.

**Fix.** A process says what it knows of its world, and two that contradict each other never join (`model/intent.rs`; [running.md](../docs/running.md#several-worlds-in-one-launch) has the table).
What holds for all ranks ends each post, and a post that contradicts its receiver is dropped. What holds only for a rank's own processes, such as its store's path, is in its claim, beside the job's name.
A process that does not know an answer, as one that is started by hand, takes over the first that it hears.

| option | why not |
|---|---|
| mix it all into the key | A replacement that is started by hand could not make that key, nor could `coscatter status --key-file`. Nobody could say why a join fails. |
| all ranks have one path | Machines, and the disks of one machine, may have their own. |
| a successor has its predecessor's path | A rank may restart on a new store. So this holds only within one start by the launcher, where it tells the script's next case. |
| count all closes in the folder | A job that resumes in its second world may have a new machine, with none. So only those since the rank's start count. |

**What no rule can tell.** A rank that dies before it has joined leaves no predecessor, and its next case differs from the others' only as ranks of one world may: in arguments and path. A `COSCATTER_JOB` or a subfolder for each case tells them apart.
A next case that differs only in its input files or environment is, to the library, a restart. A fresh process without a launcher that meets ranks which are still joining may be a restart, or the next of a driver's workers.
A bare job with `--store` has no folder to count in, and is kept apart only as ranks without a launcher are.

**Cost.** The wire: up to about 60 bytes more in a post, and 10 in a claim; none in the simulator, which has no launcher. The store's format is the same.
Some jobs that ran are refused: one program under several names, ranks in different subfolders of the launcher's store, and a script's restart with another command, until it raises `COSCATTER_RESTARTS`.
One machine can't come back alone into a later world of the default store, even by the printed command. A leftover process of another world that holds the seed turns a new job away, until it is killed.
Under `coscatter run` a bare world lists the folder at its join, and syncs it at its close. Time was not measured.

**Tests.** In `crates/coscatter-cli/tests/worlds.rs`. These failed without the fix: `the_next_case_of_a_crashed_rank_does_not_join_the_survivors_of_the_last`, `a_case_of_another_name_does_not_join_ranks_that_still_wait_for_the_last`,
`a_restarted_rank_joins_only_the_world_of_its_subfolder`, `a_rebooted_machine_does_not_take_a_later_world_for_its_first`, `a_rank_that_is_restarted_as_its_close_commits_does_not_bring_that_store_to_the_next_world`,
`a_process_that_is_restarted_by_hand_does_not_take_a_later_world_for_its_first`, `a_second_launch_with_the_same_key_and_seeds_does_not_shut_out_the_first` and `two_launches_with_one_key_that_draw_the_same_port_both_finish`.
`a_script_restarts_its_rank_by_the_same_command_or_by_saying_so` and `different_programs_of_one_job_keep_their_own_names` guard against refusing too much.

## What a tester of this fix found

| find | now |
|---|---|
| A script's next case was refused after 3 s, so the script went on, and its third case met the others' second. | It waits for them until its join times out, which costs 5 minutes where they never come. |
| A script that raised `COSCATTER_RESTARTS`, as it is told to, could not join its next world. | Closes are counted by the launcher's own count, in `RESTARTS_BY_COSCATTER`. |
| A script without an extension counted as another program for each first argument, so names were not compared. | Its arguments are left out. |
| Cases that are different programs mix though each has a name, if a rank dies before its join. | **Open.** That is just how a job of several programs looks. |
| A restarted script with stores of its own, bare or emptied, takes the second world for its first. | **Open.** That is just how a restart on a new disk looks. To hold a successor to its predecessor's path would refuse those. |

A count of each rank's joins since its start would catch the rank whose join has timed out. It was not tried: `mpirun` gives no folder to keep it in.

The first two have `the_next_case_of_a_crashed_rank_waits_until_the_others_come_to_it` and `a_restart_that_a_script_announces_does_not_keep_its_rank_from_the_next_world`. Without the fix neither ended in the time that it was given: 200 s and 40 s.
The third has `a_script_is_one_program_whatever_its_arguments`. The open ones are the two `known_issue_` tests in `worlds.rs`.
Two tests that expected the refusal after 3 s now give that join a timeout of 10 s, and read the cause from its warning.
