# A new store's reserve took the room that its state needed

**Found by** the chaos test, with seed 12000001. It was a regression of [the reserve](bug-unfenced-writers.md), and in no release.

**How it showed.** A rank came back on an empty shared disk with 136 KiB free, and could not open its store. It should have joined, and waited for room for its blocks.

**Cause.** The reserve was written before the new state file had claimed its space.

**Fix.** A new store only makes the empty file, and fills it after its first save.

**Test.** That seed, which is in the short run, failed twice in two runs without the fix.

**Cost.** None.
