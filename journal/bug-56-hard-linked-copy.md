# Bug 56: a run on a `cp -al` copy overwrote the original store

**Found by** a tester of the operator's tools.

**How it showed.** After six rounds on the copy, the original had lost its own four, and offered the trial's.

**Cause.** The state, the job's name and the files of expired blocks were overwritten in place, however many names they had.

**Fix.** A file with a second name is never written. A block's is unlinked and not used again. `state` and `job` are replaced by a rename, and the lock goes along. This is checked before each such write, so a backup that is linked while the job runs is safe too.

**Cost.** The first save after a link needs room for a new state. One `stat` for each save; not measured.

**Tests.** `files_that_have_a_second_name_are_never_overwritten_whenever_they_got_it` in `crates/coscatter/src/store/tests/outsiders.rs`. Seen to fail without the fix.
