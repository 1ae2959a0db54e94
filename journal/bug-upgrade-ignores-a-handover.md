# An upgraded job split after a handover that 0.2.0 had logged

**Found by** an outside test of upgrades.

**How it showed.** Under 0.2.0 a rank restarted on an empty disk, and the job ended just as a voter had logged the handover. With the next build, two starts with no store in common both committed.

**Cause.** Format 6 does not record a successor's voters. A log that named an unknown successor was taken for one that named none.

**Fix.** Such a log is adopted only with all its voters' stores, or with a declaration.

**Tests.** `a_log_that_has_handed_over_is_not_adopted_without_most_voters_of_its_successor`, and `cargo xtask model UnrecordedSuccessor`. Both failed before.

**Cost.** A job that ended in that instant may need one declaration at its upgrade.
