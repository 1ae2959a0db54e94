# A join that could not open `state` named only the folder

**Found by** the outside check, as a lead.

**How it showed.** With no permission to read `state`, `join` failed, as it should, but did not say which file was at fault.

**Cause.** The file is first opened for its lock, and that error was passed on as it came.

**Fix.** It names the file. **Cost.** None.

**Tests.** `a_state_that_cannot_be_opened_is_named`, in `store/tests/outsiders.rs`. Seen to fail without the fix.
