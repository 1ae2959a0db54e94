# The launcher deleted the voters of a job that had just grown

**Found by** the outside check of the operator's tools.

**How it showed.** A job of two ranks was resized to five machines with default stores, and was ended before its next commit. Three launchers removed their folders, which held three of five voters. No start could resume it.

**Cause.** `holds_unclosed_job` took "has a whole block" for "the job has a commit". After a resize, new ranks vote before they hold a block.

**Fix.** The saved state counts too: one that knows a commit, one that has promised a later epoch than the first and has stored none yet, and one that cannot be read.

**Test.** `a_launcher_keeps_the_stores_of_a_grown_job_that_vote_and_hold_no_block_yet`.

**Cost.** A job that has committed only gathers, and has not closed, now leaves its default store behind too.
