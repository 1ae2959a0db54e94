# An upgrade that was killed on a full disk never resumed

**Found by** a recheck of [the fencing of earlier releases](bug-unfenced-writers.md). It was a regression of that fix, and in no release.

**How it showed.** The first start on a full disk was killed between its copy of the state and its first save. Every later start warned that it could not save the log, and timed out. Nothing was lost.

**Cause.** Only the killed process knew that the new file must stay short until the old one is gone. Its successor tried to give both slots their full size first.

**Fix.** A start that finds a saved state in a short file leaves it short until its first save has removed the lower files.

**Test.** `an_upgrade_on_a_full_disk_resumes_after_a_kill_at_any_step`, which fails without the fix.

**Cost.** A file that was cut short from outside gets its room back just after a start's first save, instead of just before.
