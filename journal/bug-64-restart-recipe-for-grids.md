# Bug 64: the recipe of grids.md for restarts ended in a *mismatch*

**Found by** a tester of the clients.

**How it showed.** After a pause, one rank's read was *unavailable*. It went round the loop alone, and its `world.grid` met the others' `close`. A bare Tidewater exited with *lost* if a rank died during rank 0's reads.

**Cause.** Both treated an error of one rank like a failed round.

**Fix.** The documents' loop tries a read again where it is, and goes round only after a failed round. In a bare Tidewater, all ranks ask rank 0 by a gather whether it has read everything,
and so hear of a restart together. The bug's script passes as soon as the old sentence is gone, so it proves nothing here.

**Cost.** One more tiny round in a bare Tidewater.

**Tests.** `examples/deposit/recipe.rs` runs the lines of both pages, which `build.rs` cuts out of them, under a pause and a restart. `a_bare_job_begins_again_if_a_rank_dies_while_rank_0_reads` is in Tidewater's tests. The tests of the pause and of Tidewater fail without the fix.
