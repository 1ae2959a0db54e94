# Bug 02: old voter disks dropped a commit that every caller had heard

**Found by** the review that opened this round.

**How it showed.** Ten hosts committed, and closed. With the five voters' stores back one step, the job resumed from the step before, in silence.

**Cause.** A rank that is no voter never saved a commit that it heard, and no label knows its own round.

**Fix.** Every rank saves a commit, a gather's too, and tells its caller only when the disk has answered. The job then stops as *log lost*. Voters save as well, since an entry in a log does not show that it was decided.
A disk that refuses the save holds nobody up. A deadline still ends the wait, in doubt. Expired blocks are removed only after the save, or a read would give the commit away.
The job does not go on from the saved commit: the voters may have decided one more.

**Cost.** One more sync in each stored round, on every rank, after those of the blocks and the log. A slow disk now delays its rank's gathers too. Bare jobs pay nothing. Not measured.

**Tests.** `old_voter_disks_stop_the_job_if_any_other_rank_has_given_a_later_commit` in `crates/coscatter-sim/src/scale/scenes/forks.rs` cuts the power at the moment the caller is told. It failed without the save.
The scenes in `vetoes.rs` that roll a commit back before a bystander hears of it now pause the bystander's parent, since the first caller is told a sync later.
