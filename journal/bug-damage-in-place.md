# A copy that was damaged in place was never repaired

**Found by** a test of the store on real processes.

**How it showed.** A bit flipped in a partner's copies. A complete recovery followed, and then the owner lost its disk. The result and the checkpoint were *lost*.

**Cause.** A running rank took any file with the same inode and enough bytes for sound, and read a copy only once the other was gone.

**Fix.** The store reads a file again when its time of change moves. It touches its files every ten minutes, so each is read that often, past the kernel's cache.
Every rank also reads all its files in each epoch, and has not caught up before. That goes in slices of a millisecond, between other requests.

**Cost.** Files that live for ten minutes are read that often. At first the survivors began their reading with the epoch, so after the restarted rank had read its own store, and from a few GB on that broke promise 9.
They now begin when a round fails as *unreachable*. That reading serves the recovery if it is under way, or ended no longer ago than it took. So a cut or a long pause costs one reading too, which holds up no round.

**Still late.** After a later restart, or one that no round has noticed, the next round waits for a whole reading: `known_issue_a_late_restart_waits_until_the_survivors_have_read_their_files`.
A commit shows that a recovery is complete, and only reading shows a copy sound, so no fixed time can hold for a store of any size.
Committing during the reading would give up the first of these. Reading without pause while a rank is away would load a shared disk for hours. Neither was built.

**What remains.** A recovery's reading may come from the kernel's cache. Rot on the device beneath it is found within ten minutes.

**Tests.** `a_file_that_is_damaged_in_place_is_found_when_the_core_asks_or_once_it_has_settled`,
`a_recovery_replaces_bad_copies_that_nobody_has_read_so_that_the_next_lost_disk_loses_nothing`,
`survivors_read_their_files_while_a_restarted_rank_reads_its_own`.
