# `restore` hung after a host had died while it was restoring

**Found by** a test of the store on real processes.

**How it showed.** Four ranks were killed in a restore. No other rank got a byte from that holder until they were restarted.

**Cause.** The wait: the holder served nobody while two windows of records were unacknowledged, and the dead never acknowledge.

**Fix.** Beyond those two windows it serves one record at a time, to ranks that owe none. A full queue drops the requests of silent ranks first.
Of the other windows, that of reads already writes dead ranks off. The paced one does not, so a fetch that a caller waits for goes by that of reads.

**Cost.** Restores from that holder take a round trip for each record until the dead are back. Each further dead restorer holds one record.

**Tests.** `restorers_that_have_died_with_their_windows_full_do_not_stop_a_holder`.
