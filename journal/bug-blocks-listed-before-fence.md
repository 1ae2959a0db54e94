# A start listed its blocks before it fenced, and a confirmed checkpoint was given up

**Found by** a test of the stores on a file system that locks for each machine apart. Release 0.2.0 had it too.

**How it showed.** Two new ranks waited in their join while their predecessors stored a checkpoint, voted and hung. The resumed job called those blocks *lost*, on intact disks.

**Cause.** A start lists its blocks as it opens the store, and fences at its first write. It then compared only the state, which a seal does not change.

**Fix.** After the fence it looks at the block files again, and stops as overtaken if one has a block that it did not know. The next start finds that block.

**Cost.** A start on a shared store, or after a reboot, reads both ends of each file once more.

**Test.** `a_successor_stops_if_the_writer_on_another_machine_has_sealed_a_block_meanwhile_even_in_a_known_file`. It was not run without the fix.
