# Two reads of one unreadable file made a holder's other blocks *unavailable*

**Found by** a test of the store on real processes.

**How it showed.** With the owner dead and one copy giving EIO, reads of the holder's intact copies failed too.

**Cause.** The wait: the holder kept such reads while it tried the file for ever, and a reader may have only two open with one holder. A hung disk did the same.

**Fix.** A read that the disk fails is refused at once, and one that it has kept for a timeout is too. The reader asks again if it still wants it.

**Cost.** None.

**Tests.** `a_read_is_answered_when_the_disk_fails_it_or_hangs`.
