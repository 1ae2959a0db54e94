# Bug 05: the launcher deleted unclosed stores in a subfolder of its own

**Found by** the review that opened this round.

**How it showed.** A program with its store in `$COSCATTER_STORE/ocean` committed and crashed, and the launcher removed everything without a word.

**Cause.** `holds_unclosed_job` looked only at `rank-*` at the top.

**Fix.** It walks the whole folder, and one unclosed job anywhere keeps it, whatever has closed beside it. Other files still go with the folder, as "nothing is left behind" says.

**Cost.** A walk of the folder at the launcher's end.

**Tests.** `an_unclosed_store_is_kept_at_any_depth_and_beside_a_closed_one` in `crates/coscatter-cli/tests/resuming.rs`. It failed without the fix.

**A tester of this fix found** that a plain file such as `logs/rank-0.log` counted as a store, so that a closed job's folder stayed. Only folders count now. Test: `a_file_that_is_named_like_a_store_is_none`.
