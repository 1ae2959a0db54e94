# `open` was *unavailable* for good beside a sound copy

**Found by** a test of [an earlier fix](bug-open-pinned-hangs.md). Release 0.2.0 hung here.

**How it showed.** With a full disk and a bad file for over three timeouts, every `open` of that pinned round failed at once.

**Cause.** The caller was refused for the failures of the background repair, before any try of its own.

**Fix.** Only failures since a caller began to wait count.

**Test.** `a_caller_gets_the_copy_however_long_a_full_disk_has_refused_its_repair`, which fails without the fix.

**Why the simulator missed it.** It excused such an `open` if one copy might be spoiled. Now the `open` must also have tried for three timeouts, and no holder may have been in reach with a sound copy (`job/opens.rs`).
A planted early refusal now fails two scenes that had that excuse.
