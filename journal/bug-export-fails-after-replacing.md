# An export failed after it had replaced the file

**Found by** a test of the operator's tools, in a folder of mode 1733. [Our own fix](bug-export-not-durable.md) had caused it.

**Cause.** To sync a folder one must open it, which takes the right to list it.

**Fix.** Such a folder is synced by `syncfs` on the new file.

**Test.** `test_an_export_succeeds_in_a_folder_that_cannot_be_listed`, which fails without the fix.
