# Open: a resumed job refuses its own machine on a new disk

**Found by** a test of [the fix](bug-gaps-in-the-identity.md) that caused it. That fix stays, since it ends a wrong answer.

**How it shows.** A job resumes as another job of the scheduler, with one rank absorbed or started by `--replace`. That rank's machine then runs the new job's command on an empty disk, and is refused until it adds `--replace`.

**Cause.** The rank inherits its saved command also across a start of the whole job, in which all other ranks have taken a new one.

**No fix was tried.** A command that some other member has been started by could count as the job's.

**Test.** `test_a_resumed_job_takes_a_new_disk_on_a_machine_that_it_began_with_replace`, which is expected to fail without the option.
