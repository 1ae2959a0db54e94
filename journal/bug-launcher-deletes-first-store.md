# A launcher deleted a store that the job then demanded

**Found by** a test of [the fix](bug-two-halves-commit.md) that caused it.

**How it showed.** The first of two machines was ended before any commit, on a default store, and then stopped as *stores missing*.

**Cause.** The launcher kept no store of a first epoch without commits, but a recovery needs its voters.

**Fix.** It keeps a voter's store if the job has ranks elsewhere, and prints the command that resumes from it, as it does after a commit.
Letting a job without commits do without its quorum was rejected: a first machine that is only cut off could go on too.

**Test.** `test_the_first_of_two_machines_can_be_started_again_before_any_commit`.

**Cost.** A job on several machines that joins and then fails before its first commit leaves small folders behind.
