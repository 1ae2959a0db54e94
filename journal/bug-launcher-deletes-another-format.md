# Bug: the launcher deleted the store of a program that was linked with another format

**Found by** a tester of the operator's tools.

**How it showed.** A job committed and got SIGTERM. The launcher, of another version, removed its default store and said nothing.

**Cause.** It took a block with another header for a damaged one, and so the job for one that had committed nothing.

**Fix.** A store that did not close is kept if any file in it has another format, or has been set aside. One whose only blocks are damaged, and not yet set aside, still goes: it can't be told from a first round that never finished.

**Cost.** A launcher keeps such a store even if it holds no commit.

**Tests.** `a_store_of_another_format_or_with_a_file_set_aside_is_worth_keeping` in `store/job.rs`. It failed without the fix.
