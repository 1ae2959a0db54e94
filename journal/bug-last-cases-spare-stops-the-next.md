# A spare of the last case stopped the next

[The job's id](job-id.md) has since replaced what this page describes, and closed what stayed.

**Found by** an outside test of [the fix before](bug-launcher-silent-about-commits.md), which caused it, in 6 of 6 runs.

**How it showed.** All ranks of a case crashed after a takeover, and only the spare had a restart left. The next case had the same key and seeds, but its own `COSCATTER_WORLD` and stores.
Its ranks stopped: "another machine has come to these seeds with commits of this job". Nothing was lost.

**Cause.** The spare's launcher speaks of its commits until its ranks join, which they never did. Its offers did not say whose commits those were.

**Fix.** An offer has the digest of the world's name, and ranks with another name pass over its commits, as they pass over its ranks.
A launcher gives a name only if it is its own `COSCATTER_WORLD`, and the stores of all its taken ranks record it. Otherwise any rank heeds it, as before.

**Tests.** `test_a_case_begins_beside_spares_that_have_commits_of_another_world`, with restarted ranks and with restarted launchers. Both failed before.
`test_no_job_begins_beside_spares_whose_program_is_still_loading` now also runs with a name that the launchers have, and with one that a script overrides.

**Cost.** Offers have another field, which changes the wire.

**Not done.** The launcher's variable alone would be simpler. But a script may give its ranks another name, and then they would begin from nothing beside their own commits.
The size is not compared, since a job may resume at another.

## What stays

A launcher without a `COSCATTER_WORLD` can't tell whose its commits are. Its spare stops any case on empty stores at those seeds, until it is ended or its ranks' joins time out.
The first test has that case too, as an expected failure.
