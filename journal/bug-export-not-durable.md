# After a power loss, a finished export held the earlier round

**Found by** a test of the operator's tools.

**How it showed.** The file had step 1, though the command had reported step 2.

**Cause.** The folder was not synced after the rename.

**Fix.** It is now.

**Test.** `test_an_export_has_replaced_the_earlier_one`, which fails on release 0.2.0.
