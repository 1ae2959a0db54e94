# A copy that was damaged in place was never repaired

**Found by** a test of the store on real processes.

**How it showed.** A bit flipped in a partner's copies. A complete recovery followed, and then the owner lost its disk. The result and the checkpoint were *lost*.

**Cause.** A running rank took any file with the same inode and enough bytes for sound, and read a copy only once the other was gone.

**Fix.** The store reads a file again when its time of change moves. It touches its files every ten minutes, so each is read that often, past the kernel's cache.
Every rank also reads all its files in each epoch, and has not caught up before. That goes in slices of a millisecond, between other requests.

**Cost.** After a restart the survivors read their stores once, as the restarted rank does, before the next round. Files that live for ten minutes are read that often.

**What remains.** A recovery's reading may come from the kernel's cache. Rot on the device beneath it is found within ten minutes.

**Tests.** `a_file_that_is_damaged_in_place_is_found_when_the_core_asks_or_once_it_has_settled`,
`a_recovery_replaces_bad_copies_that_nobody_has_read_so_that_the_next_lost_disk_loses_nothing`.
