# Bug 28: a roll call that straddled a handover stopped the log

**Found by** the simulator; the review that opened this round staged it, and found a second cause.

**How it showed.** A rank died during a founding, and though most voters ran, rounds did not fail until it was back.

**Cause.** All voters answered from one epoch, while a late answer or a restarted leader's disk told of the next. With no voter serving that one, rank 0 ordered a seal.

**Fix.** Voters that have only promised the last epoch count, if the entry that named it goes down with the order to promise. If only a disk knows of the epoch, rank 0 makes that entry again from its first ledger.
The model takes each roll call both with that entry and without.

**Cost.** None known.

**Tests.** The two tests with `roll_call_straddles` in their names, in `crates/coscatter-sim/src/scale/overlaps.rs`. Both failed with the fix switched off.
