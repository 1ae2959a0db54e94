# `restore` hung when one copy gave EIO and the other's holder was dead

**Found by** a test of failing disks on real processes.

**How it showed.** There was no answer in ten timeouts.

**Cause.** The wait: a read error was answered as *busy*, like a full queue, and a busy holder is waited for. `last_checkpoint` and `open` in another layout shared it.

**Fix.** It is answered as *cannot*. A holder that says only that for three timeouts counts as out of reach, as for a read.
A first try allowed one. In seed 4388 of `--checkpoints` a few passing errors in a row then made a restore *unavailable*.

**Cost.** None.

**Tests.** `callers_are_answered_when_one_copy_is_bad_and_the_holder_of_the_other_is_dead`,
`two_unreadable_copies_are_both_kept_and_hold_up_neither_callers_nor_rounds`.
