# Bug: a rank joined another world of its launch, and wrong sums committed

The notes that this page describes have been replaced by [an id for each world](world-id.md).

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
| Cases that are different programs mix though each has a name, if a rank dies before its join. | [Fixed](#notes-that-outlive-a-process), if each case is one command on all ranks, or the rank had called the join. |
| A restarted script with stores of its own, bare or emptied, takes the second world for its first. | [Fixed](#notes-that-outlive-a-process). |

The first two have `the_next_case_of_a_crashed_rank_waits_until_the_others_come_to_it` and `a_restart_that_a_script_announces_does_not_keep_its_rank_from_the_next_world`. Without the fix neither ended in the time that it was given: 200 s and 40 s.
The third has `a_script_is_one_program_whatever_its_arguments`.
Two tests that expected the refusal after 3 s now give that join a timeout of 10 s, and read the cause from its warning.

## Notes that outlive a process

**Cause.** A process knew nothing of its rank's earlier processes, unless one was a member of the world that it met.

**Fix.** Each process appends a note when it is loaded, calls the join, has joined and has closed (`cases/`). From those, the next works out whether it is a new case, a retry, or an earlier case again.
Two ranks that are joining stay apart if their commands differ *and* the notes put them in different cases (`Case`). A running world compares a successor with its member, as before, but names a script by its first case
in place of its start. That name is the same after a restart, and after a reboot.

| history of one rank | the others | what shows it |
|---|---|---|
| It dies or times out in its join, and goes on. | wait in that case | It has given up a join, and has counted one case more. |
| It dies before its first call, and goes on. | the same | A process of its rank was loaded with the very command that they run. |
| The launcher restarts its script, which begins again. | run a later case | Its member had the same first case, and is another now. |
| The same. | wait in a later case | Its notes have this command, or its store or arguments, under an earlier number. |
| Its machine reboots, and the script begins again. | run a later case | Its member had the same first case, and is another now. |
| The same. | wait in a later case | It has been in no world, they have, and its command is not theirs. |

| option | why not |
|---|---|
| all ranks have one count of joins | A new machine that skips finished cases begins at 0. A worker that is run again after no `close` may be a retry, while its master has a new argument. |
| all ranks have one command | Programs of one job, and arguments or disks for each rank. |
| a successor has its member's command | A restart may have a new disk, or one more option. |
| refuse a finished case at once | If all ranks are restarted, they go through it again together. |
| the notes in `TMPDIR` | A script may set it for each case, and it can hang. |

**Cost.** About 35 bytes more in the posts of a rank that is joining, and up to 80 more after failures. A descriptor a rank in the launcher, and 256 bytes of memory a rank and case.
Under `mpirun` and `srun`, the files in `/dev/shm` of the last launch of scripts stay until the next. Under a launcher, loading the library reads `/proc` and writes a note. Time was not measured.
Some jobs that ran now wait until the join's timeout, and say why:

- a second try with another command, if the first never joined and the script does not raise `COSCATTER_RESTARTS`;
- a new launcher whose ranks have commands of their own and no subfolders, if it skips to a case that the others wait in;
- where ranks have commands of their own: a script that is restarted between two cases and skips to one with an earlier case's arguments or store, or a worker with one command that is restarted between two of its master's cases;
- where they have, all later cases once a rank has died before its join, since the others have counted that case and it has not. With one command too, a rank can stay a case ahead, if each of its waits ends just before the others come;
- a restarted script that skips cases of a bare job with `--store`, if they all have one command. The default store refuses that too.

**Tests.** In `tests/worlds/cases.rs`: `a_rank_that_dies_before_it_joins_does_not_take_its_next_case_into_the_others_first` and `a_restarted_script_that_has_lost_its_stores_does_not_take_its_first_case_into_the_others_second`, which were the expected failures;
`a_rank_that_ends_before_its_first_call_...`, `a_rank_whose_join_has_timed_out_...` and `a_rebooted_machine_that_has_lost_its_stores_...`. All five failed without the fix.
`ranks_that_have_all_given_up_a_case_...` and `a_restarted_script_that_skips_its_finished_cases_...` guard against refusing too much. `cases/tests.rs` has more histories.
The tester's scripts pass, and a C program that is killed before its join was kept apart under Open MPI, MPICH and `coscatter run`, linked either way.

### What a tester of the notes found

| find | now |
|---|---|
| A master with one more option agreed with both a stray rank and the others, and joined them: wrong sums. | A process compares each case with all that it has admitted, up to 16 kinds, and a seed passes those on with the claims. |
| Under `mpirun`, a process with no script had no notes, and took its next case into the others' first. | It keeps them in its own memory, at the cost of a descriptor. |
| A rank with its own arguments that was restarted between two worlds of one stored job was refused. | Numbers don't count between ranks that have never changed their commands. Nor do arguments match an earlier case from a new subfolder. |
| After a join had timed out on all ranks, workers with one command never met their master again. | They do if they have failed as often as it has. |
| `errno` was not 0 as `main` began. | It is put back. `test_errno_is_0_as_main_begins` fails without that. |

The first three have `a_master_that_agrees_with_both_...`, `a_process_without_a_script_...` and `a_rank_that_is_restarted_between_two_worlds_...`. The fourth is in `cases/tests.rs`,
with an expected failure for what is left of it: the cases that are lost after a death before a join.

## What no fix can lift

In each row, every process of the library has the same command, environment and notes in both histories. The join on the right must succeed.

| a wrong sum | looks like |
|---|---|
| Rank 1's script passes over a case, or its program dies before the library is loaded, as Python does before the `import`. It runs `app 10`, and the others `app 1`. | One job in which rank 1 has an argument of its own. |
| Each rank has a command of its own. Rank 1 is loaded as `app 1 b`, dies before its join, and runs `app 10 b`. The others run `app 1 a`. | One job, before which rank 1 runs a tool that uses the library and joins nothing. The tool may fail, or be killed. |
| Cases differ only in their environment or input files, and rank 1 goes on from one that it has not closed. | A restart by `until app; do ...; done`, which may set a variable or write a file between its tries. |
| Each rank has a command of its own. One tries its first case again, while another has failed as often and gone on. | Workers with one command for all cases, and their master. |
| Each rank has a command of its own. One fails after its `close` and repeats that case, while the others go on. | The same. |
| A restarted script changes both its arguments and its store, and does not skip. | The same script, which does skip, and restarts with an option on a new disk (promise 9). |
| There is no launcher. | A rank that is started by hand may be its first process, or its next. |

A name for each case tells them all apart, since it is the one thing that the user says of the world itself.
`known_issue_a_rank_whose_script_passes_over_a_case_takes_the_next_into_the_others_first` shows the first.

## Found by a tester of the second version

- **A stored job in phases was lost** if its restarts had one more option, and one fell between two worlds. A restart that resumes an open world on the same store now leaves its rank the same job.
  At first a restart after a close did too, and the next tester got a wrong sum: one script skipped to its next case, and another did not. `cases/tests.rs` has both histories, each of which failed before its fix.
  So a rank whose *first* such restart falls between two worlds is still kept out, which is expected to fail.
- **The holder of the only seed never warned** of ranks in another world, which made `a_rank_that_is_restarted_as_its_close_commits_...` fail in 3% of its runs. It now warns, and the test is unchanged.
- **A cost:** a program whose join has failed can't try again at once with another store on that rank alone. That is just how its next case looks.
- **A gap, since closed:** the tests that assert the warning passed if the ranks warned and then joined. They now look at the sums of 2 s more, and the two `no_sum_is_wrong_up_to_the_end_of_...` at all up to the joins' timeouts.
  With ranks made to warn and join, both of those fail, and so does `a_rank_that_dies_before_it_joins_...`.

## Equal numbers for different cases

**Found by** a tester of the clients. Both gave wrong sums, in scripts with one command on all ranks.

| history | cause | now |
|---|---|---|
| A rank dies before a join. Cases later, another is restarted, runs its last case again, and meets the first one's next. | The first had counted one case too few, for good. So does a rebooted machine, and a rank that is killed in a close and skips. | Each says which number it had in its last world. Numbers that differed there show nothing (`LastWorld`). |
| A script `a; b; a; c` begins again. Its `b` meets the others' `c`. | Its `a` counted as the third case, and so its `b` as the fourth. | After a restart into a command that recurs, a command that recurs joins another only if that one has first come as many cases ago. |

Two ranks' last worlds are the same if they had one command there, or if neither has had a join fail since which may have gone through on the other. Both rules only keep apart, so they can join no ranks that stayed apart before.

**Cost.** The wire: up to 17 bytes more for each case in a post. After a restart into a command that recurs, a worker whose commands all recur no longer meets a master whose commands don't. Its notes are those of a script that has begun again.

**Since then.** Ranks with commands of their own could not check their numbers once a join had failed, and gave a wrong sum. But a failed join can't have gone through on a rank that has *closed* its last world, since a close takes all ranks.
So each now says that too, in one more byte. `ranks_with_their_own_commands_check_their_numbers_by_a_closed_world_...` in `tests/worlds/cases.rs` had a wrong sum without it.

**What is left.** Each has an expected failure.

| history | looks like | test |
|---|---|---|
| A wrong sum. Ranks have commands of their own, and one has counted too few. After a crash one runs that case again, while the other fails to join the next, and tries once more. | Both have counted right, and the failed join has gone through on the first. | `known_issue_ranks_with_their_own_commands_that_have_miscounted_...` in `tests/worlds/cases.rs` |
| A refusal: the worker and the master above. | The worker's script has begun again. | `known_issue_a_worker_that_is_restarted_into_a_command_that_recurs_...` in `cases/tests.rs` |

**Tests.** `ranks_in_different_cases_are_kept_apart_though_one_has_counted_too_few` and `a_script_that_is_restarted_into_a_command_that_recurs_is_kept_from_later_cases` in `cases/tests.rs`,
and `a_rank_that_has_once_died_before_its_join_is_not_joined_by_a_later_restart_of_the_last_case` in `tests/worlds/cases.rs`. Each fails without its fix.

## A script that goes back

**Found by** a tester of the clients. Each gave wrong sums after one fault.

| history | cause | now |
|---|---|---|
| A script repeats a failed case, and the rank had failed after its `close`. Or it runs each case twice, and the second run passes for a retry. | The same command after a close counts as the next case, so the numbers agree. | Ranks that had one command in their last world stay apart if one has that again, or the other's first, and the other has not. |
| A script `a; b; a; c` is restarted in `b`. Its `a` meets the others' second, and its `b` their `c`. | Having joined, it was no longer unsure. | Ranks that had one command and two numbers in their last world need one command. |
| A join fails before its note, for a bad setting or want of a thread. | The note came after those checks. | It comes first. |
| A program loads the library by `dlopen`, and each case has its own `COSCATTER_JOB`. | Its input passed for a script, so each case was another program, and names were not compared. | A name that is set is also compared under the executable's name, unless that is a known interpreter. `python -mpkg` is one program too. |

The first two rules are `Case::has_parted_from`. They spare a rank that has just been restarted, which may have one more option. All only keep apart.

**Cost.** The wire: up to 11 bytes more for each case in a post, and 20 for a plugin's name. And a job with no fault can be refused: all ranks run one command, and in the next world only some change it, or only some go back to the script's first.
And two coupled programs under one host that loads them by `dlopen` can no longer set different names. A tester of this fix found those two.
Its notes are those of the first row, so this is a refusal in place of a guess. A note of each process's exit code might tell them apart; that was not tried.
Where ranks have commands of their own, the first row stays wrong, since its notes are those of a worker and its master. Each of the two has an expected failure at the end of `cases/tests.rs`.

**Tests.** `ranks_that_had_one_command_are_kept_apart_if_one_goes_back_or_has_counted_otherwise` in `cases/tests.rs`; `a_script_that_repeats_a_case_after_its_close_...` and `a_rank_whose_join_fails_at_once_...` in `tests/worlds/cases.rs`;
`test_cases_of_other_names_stay_apart_in_a_program_that_loads_the_library_as_a_plugin` in `test_hosts.py`. Each failed without its fix.

## A script that is denied its notes

**How it showed.** Under `mpirun` and `srun`, whoever filled `/dev/shm` or took the name of a script's notes left it without them. A rank that then died before its join took its next case into the others', and wrong sums committed.

**Cause.** A process without notes said nothing of its case, and so joined anybody. Nor could the next process know that a note was missing, if the folder had room again.

**Fix.** A process that can't write a note leaves a mark on the script's own process: the digests of its command, or that there have been several (`cases/lost.rs`). The mark is the soft `RLIMIT_LOCKS`,
which Linux has ignored since 2.4.25. No other user can set it, it needs no room, and it ends with the script. While all commands since the first lost note are one, a process is a first case or a retry, and says so as any other.
After that it joins only ranks with the same command (`Case::has_lost_notes`). So does one that can't leave the mark, or can't read notes that are there.

| option | why not |
|---|---|
| a name that can't be foreseen | Whoever can take the name can as well fill the folder. |
| another folder | All users share `/tmp` too, with Open MPI's folders in it. `TMPDIR` and the home can hang, and a batch job often has no `/run/user`. |
| System V's memory, or a message queue | Their numbers are limited for the whole machine. |
| the user's key ring | It holds 20,000 bytes for all of a user's ranks, and containers bar it. |
| without a mark, refuse any rank with another command | A stranger could stop every wrapped job with arguments or disks for each rank. And the next process can't know of a lost note, if the folder has room again. |

**Cost.** A byte for each case in a post, and under those launchers a call of `prlimit` for each note. Time was not measured. `ulimit -x` shows a vast number in a marked script and its later children.
Where notes are denied, some jobs that ran now wait until the join's timeout, and say why:

- ranks with commands of their own, once the script has run two commands that load the library. A tool or a driver counts, as does the marked script of an outer launch;
- the same from the first command, if the script can't be marked: it is another user's, or has a hard `ulimit -x`;
- a command that runs again after it has closed a bare or temporary world, if only some ranks are denied.

**Tests.** In `tests/worlds/cases.rs`: `a_script_that_is_denied_its_notes_does_not_take_its_next_case_into_the_others_first`, which was the expected failure, and fails without the fix.
`a_script_that_is_denied_its_notes_runs_one_case_...` guards against refusing too much, and `known_issue_ranks_with_their_own_commands_that_are_denied_their_notes_...` shows the first cost.
By hand, under Open MPI and MPICH, with a `/dev/shm` whose blocks or inodes another user had used up: a wrong sum before the fix and none after, and one case with arguments for each rank ran.
