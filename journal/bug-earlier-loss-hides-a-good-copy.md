# After an earlier loss, a second block was given up beside a good copy

**Found by** a test of [the fix](bug-stale-store-passes-for-current.md) that caused it.

**How it showed.** While one given-up block was kept, both copies of another were damaged. It read as *lost*, though a left-over folder had it.

**Cause.** To end a needless stop, one recorded loss turned off the look at such folders for blocks that are found damaged later.

**Fix.** That change is undone, so the needless stop is back. To end both, ranks must hear whether there is a loss that the epoch did not begin with.

**Test.** The case that showed it was run again. In the project, only the expected failure of the needless stop would notice that change again.
