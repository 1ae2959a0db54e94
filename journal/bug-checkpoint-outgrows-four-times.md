# Checkpoints of uneven parts needed more than four times their size

**Found by** a test of the store on real processes.

**How it showed.** Two of 20 failed as *disk* with 4.1 times the room.

**Cause.** An expired checkpoint's files were kept for reuse. A small part could take a large file, while the large part grew a small one.

**Fix.** Those files are deleted. All files that are kept for reuse also go when a disk of the host refuses a block.

**Cost.** Each checkpoint allocates its files anew. That was not timed.

**Tests.** `the_files_of_a_checkpoint_that_has_expired_take_no_room`.
