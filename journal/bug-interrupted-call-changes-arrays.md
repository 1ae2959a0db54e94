# A call raised a handler's exception, and had changed its arrays

**Found by** a test of the Python module.

**How it showed.** A round committed while a signal handler ran. `halo.combine`, a pattern's scatter and an accumulation then raised the handler's exception, with the field or `out` written. `resume` knew of no doubt.

**Cause.** An interrupted wait turned a failure into a doubt, but let a commit through.

**Fix.** It turns every outcome into a doubt, and hands an unstored result back to the node for `resume` or `outcome`. An interrupted `add` no longer counts as having heard a failure either.

**Cost.** None.

**Tests.** `an_interrupted_call_changes_no_array_and_leaves_its_commit` in `bindings/tests/programs/outcomes.py`. Seen to fail without the fix.

Python can still run a handler just after any call has returned. No library can prevent that.
