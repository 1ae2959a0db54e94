# A resumed job refuses its own machine on a new disk

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** a test of [the fix](bug-gaps-in-the-identity.md) that caused it. That fix stays, since it ends a wrong answer.

**How it shows.** A job resumes as another job of the scheduler, with one rank absorbed or started by `--replace`. That rank's machine then runs the new job's command on an empty disk, and is refused until it adds `--replace`.

**Cause.** The rank inherits its saved command also across a start of the whole job, in which all other ranks have taken a new one.

**Fix.** Without a `COSCATTER_WORLD`, the command is only the store. The folder and the scheduler's job are in the world's id, which every start makes anew.

**Still open** in a named world, whose id has neither.

**Test.** `test_a_job_that_has_resumed_as_another_of_the_scheduler_takes_its_machine_on_a_new_disk`, which is expected to fail with a name.
