# A store that a rank had left passed for its current one

**Found by** a test of [a repair](bug-restart-on-replaced-stores.md) to the rule for missing stores.

**How it showed.** Blocks that were whole on the real store were given up with no declaration: three times with the repair, and in none of six tries without.

**Cause,** by reading. The repair counted a store that had merely promised the last epoch. A killed start can make a stale store promise it.

**Fix.** It is undone, so a kill in a start again needs a declaration while a lost block is kept.

**Still open.** The first guess was that undoing it would do. The same case then still lost blocks in two of three runs, on a very busy machine.
That was not traced. Perhaps the killed start had already stored its epoch on the stale store, which then counts as current though it has not caught up.

**Test.** None shows the loss yet.
