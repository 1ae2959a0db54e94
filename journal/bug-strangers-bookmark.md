# A launcher trusted a stranger's file in its store

**Found by** an outside test with a sticky store folder. Another user's pipe named `launcher-HOST` hung the launcher. It would also have followed a link, and used a stranger's ranks and addresses.

**Cause.** The file was read by its path, and not by the store's rules.

**Fix.** It is read and written through the store's own checks of the path and the file (`store/loose.rs`). The launcher says what it refuses, and goes on without the note.

**Test.** `test_a_launcher_trusts_no_note_that_a_stranger_can_have_made`.
