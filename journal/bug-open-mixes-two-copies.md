# `open` in another layout mixed the records of two files

**Found by** a test of the store on real processes.

**How it showed.** A holder died or paused in such an `open`. The call gave "coscatter has a bug", or hung.

**Cause.** Records were asked for by number, from whichever holder answered, but a scatter's two files have other cuts and orders. The wait: a number beyond the end was refused as *busy* for ever.

**Fix.** Batches carry their file's stamp, and the block is begun again if it changes. They are asked of the holder that gave the last.
Each change doubles the wait before the next, or two slow disks would undo each other's work. After 16 changes the call gives *unavailable*.

**Cost.** One block is fetched again.

**Tests.** `a_block_whose_holder_changes_midway_is_read_from_one_of_its_files`.
A first start now refuses `resize`, so the case that showed it was run again with that setting given at a restart. It passed three of three runs.
