# A launcher with `--replace` joined whichever case was running

**Found by** a check of [the comparison of launchers](bug-gaps-in-the-identity.md).

**How it showed.** The option had stayed in a loop of cases. A machine that was a case ahead took its ranks' places in the last one.

**Cause.** The option waived every comparison, in any job.

**Fix.** It names the job: `--replace=ID`, with the id of the history, which a running rank now sends with its world's id, and which the refusal prints. In any other job the launcher is compared like one without the option. A `COSCATTER_WORLD` serves in place of the id.

**Test.** `test_a_replacement_joins_only_the_job_that_it_names`.

**Cost.** A replacement on another path is started twice, the first time to learn the id. One in another working folder needs a name for a later world, or for a start of the whole job.
