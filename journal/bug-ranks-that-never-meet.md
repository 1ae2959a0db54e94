# Ranks of one program had different names, and waited out the join

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** the checks of ordinary ways to launch and of the clients.

**How it showed.** Under `srun --bcast`, and as children that Python's `multiprocessing` had spawned, ranks warned of another world and then timed out.

**Cause.** The default name is the command line. Slurm calls each node's copy of the program after the node, and a spawned child's command has the numbers of its descriptors.

**Fix.** Such a copy counts as a program without a name. Such a child is named by its parent's `sys.argv`.

**Test.** `test_the_copies_that_srun_broadcasts_join_each_other`, `test_ranks_that_multiprocessing_spawns_join_each_other`.

**Cost.** A broadcast program needs `COSCATTER_JOB` to resume.

**`python` and `python3`** are now one name between ranks. The folders of default stores keep the name as it was called, so kept ones resume.
Test: `python_is_python3_but_any_other_name_of_a_program_may_be_another_case`.

**Two kinds stay apart on purpose.** They warn at once that `COSCATTER_WORLD` joins them, and wait, since either may be a case ahead.

| ranks | why they are not joined |
|---|---|
| call one file by other names | A program may do another thing under each name, and `python3.11` may follow `python3.10` in a loop. |
| change their folder, with a wrapper on only some | The folder as the library is loaded would join them. It would also sum a wrapped program's cases that only their folders tell apart. |

`test_known_issue_ranks_meet_that_change_folder_with_a_wrapper_on_only_some` is expected to fail.
