# An export did not count the log of a store that had been moved

**Found by** a test of [the fix for copied stores](bug-copy-votes-as-its-original.md), which had caused it.

**How it showed.** Given two of three machines' stores, an export refused, since a later round "may have committed".

**Cause.** It looked for the voters by their stores' ids, and a moved store now votes under another name.

**Fix.** It goes by that name.

**Test.** `an_export_counts_the_log_of_a_voter_whose_store_was_moved`. At first it took blocks of a later epoch, and so accepted [a wrong answer](bug-export-trusts-stale-logs.md). Now it has those of the next round, and checks which round is taken.
