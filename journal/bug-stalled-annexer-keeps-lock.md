# Open: a stalled start keeps an annexed folder locked

**Found by** a test of restarts on machines that had changed places.

**How it showed.** A rank died during a start that had annexed its old folder. Started again on that folder, it was refused the lock, and the others waited. A start of all ranks resumes the job, with nothing lost.

**Cause.** Annexed stores are let go only when a new attempt begins. That needs the dead rank's successor, which needs the lock first.

**Fix.** None was tried. Whoever finds a member of the attempt dead could call the attempt off along the tree.

**Test.** `known_issue_a_start_that_waits_for_a_dead_rank_keeps_the_stores_that_it_has_annexed`.
