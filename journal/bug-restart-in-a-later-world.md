# Bug: a restarted rank joined its program's second world as if it were the first

**Found by** a tester of the fixes to the launcher, as a lead.

**How it showed.** Only in the test below: a rank that crashed in the second world was started again, and its first join got that world's results.

**Cause.** A join takes the last `after-close-N` of the launcher's folder, and a restarted program begins at its top.

**Fix.** A close leaves an empty file that names its launch, and a restarted rank one that names its own start (`temporary.rs`). A restarted rank is refused if the last close was this launch's and not its own. The launcher could not decide this, since the others may close while the rank is starting. A bare world does the same if the launcher restarts ranks, and then lists the folder at its join and syncs it at its close.

**Cost.** A program that does skip its finished worlds is refused too, until it gives each a subfolder of `COSCATTER_STORE`. So is a restart in a resumed later world, if the launch has the key of the one that it resumes. A named store is not concerned: there all worlds are one job.

**Tests.** `a_restarted_rank_does_not_take_a_later_world_for_its_first` and `a_rank_that_the_launcher_restarts_is_kept_out_of_a_later_world_stored_or_bare` in `crates/coscatter-cli/tests/resuming.rs`. Both were seen to fail without the fix.

A tester of this fix lost commits by it: a bare world's close passed for that of a stored world that was open beside it, so the launcher removed that one's store.
Bare worlds now count their closes in a subfolder of their own. `the_close_of_a_bare_world_leaves_the_commits_of_a_stored_one_that_is_open` failed before that.

This fix was local to one launcher's folder, and a rebooted machine got past it. Ranks now [compare their counts](bug-another-world-of-the-launch.md).

## A witness that is not found

**Found by** a tester of the operator's tools. A restarted script's first case resumed a later one, and its close deleted that one's rounds.

**Cause.** The empty file was the only guard. It was not found if each case had a key of its own, if `TMPDIR` had been purged by age, or if there had been no room for it.

**Fix.** Under the launcher its name no longer depends on the key. And the launcher tells its ranks, in their environment, which worlds of its folder followed a close when it started. Any other follows a close of this launch.

**Cost.** A script with a key for each case that skips the finished ones is now refused like any other, until it gives each a subfolder. The launcher lists a folder that it resumes.
If that has over 1,024 subfolders with closed worlds, the file is again the only guard.

**Test.** `a_restarted_rank_is_kept_out_of_a_later_world_under_another_key_and_after_a_purge` in `resuming.rs` failed without the fix.

A tester of this fix found that it refused a serial tool with no key, which a restarted script runs again before its solver. A world of one within a larger launch is now refused only if there is a store to resume.
`a_restarted_script_runs_its_serial_tool_again` in `tests/worlds/cases.rs` failed before. Nobody has attacked this last change.
