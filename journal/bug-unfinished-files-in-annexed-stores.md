# Files that a crash had left unfinished stayed in annexed stores

**Found by** a test of the store on real processes.

**How it showed.** A job was killed in a checkpoint, and resumed with its machines in other places. Over 99 MB of `damaged-*` stayed on each disk, and no checkpoint had room.

**Cause.** The word to delete or keep damaged files reached only a rank's own store.

**Fix.** It reaches the stores that the rank has annexed too.

**Cost.** None.

**Tests.** `a_file_that_a_crash_left_unfinished_goes_from_an_annexed_store`.
