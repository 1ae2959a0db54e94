# A stalled start kept an annexed folder locked

**Found by** a test of restarts on machines that had changed places.

**How it showed.** A rank died during a start that had annexed its old folder. Started again on that folder, it was refused the lock, and the others waited.

**Cause.** Annexed stores were let go only when a new attempt began. That needed the dead rank's successor, which needed the lock first.
An attempt that had dismissed some ranks kept them too.

**Fix.** A rank watches the ranks whose folders it holds. If one is gone or silent, it lets all go, and takes a new name as it does after a jam. To the job that is a restart, so the recovery needs no new order.
It also lets them go whenever it has no attempt.

**Cost.** Four small messages a second for each such folder, during a start. A pause of that rank beyond the timeout repeats the annexing.

**Test.** `a_start_lets_an_annexed_folder_go_at_whichever_moment_its_rank_dies_or_hangs`, in place of the expected failure.
