# A user's own `TORCHELASTIC_ERROR_FILE` kept a job from resuming

**Found by** a check of [the fix](bug-detached-case-resumes-the-last.md) that caused it.

**How it showed.** Under another launcher for PyTorch, each later launch was refused the store as an earlier join.

**Cause.** That file was taken for the launcher's id of the start.

**Fix.** It counts only under `torchrun`, which makes a new one each time.

**Test.** `test_a_users_own_error_file_does_not_make_two_launches_one`.
