# Open: a vacated copy hides its original from a resize

**Found by** a test of [the fix for copied stores](bug-copy-votes-as-its-original.md), in 3 of 3 runs. It was so before that fix too.

**How it shows.** A store is copied from b to d, and the job goes on there. A resize then uses b again. Another loses a host and puts that rank on d. It says that no machine has a block, though b has.

**Cause,** by reading. A store with the id of a rank's own counts as taken, unless it was once a copy. The original never was.

**No fix was tried,** and it has no test yet.
