# Reads of two pinned rounds loaded a whole block for every chunk

**Found by** a test of the store on real processes.

**How it showed.** Two reads of 16 million cells took 48 s, and 1.1 s while the rounds were kept.

**Cause.** The memory bound has room for one such block, and each reader's next chunk evicted the other's.

**Fix.** A block whose reader will be back stays for four times as long as its load took, and at most a quarter of a timeout. The time now grows with the size, and not with its square.

**Cost.** Another block's load can wait that long.

**A first try** had turns as long as one load. The owner still read its files 37 times.

**Tests.** `two_long_reads_of_blocks_on_the_disk_do_not_have_them_loaded_again_for_each_chunk`.
