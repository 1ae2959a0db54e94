# Ranks of one program had different names, and waited out the join

**Found by** the checks of ordinary ways to launch and of the clients.

**How it showed.** Under `srun --bcast`, and as children that Python's `multiprocessing` had spawned, ranks warned of another world and then timed out.

**Cause.** The default name is the command line. Slurm calls each node's copy of the program after the node, and a spawned child's command has the numbers of its descriptors.

**Fix.** Such a copy counts as a program without a name. Such a child is named by its parent's `sys.argv`.

**Test.** `test_the_copies_that_srun_broadcasts_join_each_other`, `test_ranks_that_multiprocessing_spawns_join_each_other`.

**Cost.** A broadcast program needs `COSCATTER_JOB` to resume.

**Still open, and not tried:** ranks that call one interpreter by two names, or a program that changes its folder with a wrapper on only some ranks. They warn at once that
`COSCATTER_WORLD` mends it. Another default name would also change the names of the folders in kept default stores.
`known_issue_ranks_that_call_one_program_by_two_names_do_not_join` shows it.
