# One lost block fails every `open` of its round in another layout

**Open.** Found by reading.

**How it shows.** Both copies of a block are gone. `open` in another layout gives *lost* on every rank, also on those that need none of its cells. In the old layout the other blocks can be read.

**Cause.** The old layout is put together from the labels of all blocks, and the round's digest then confirms it, and says whether its values are complex.

**Why it stays.** Without one label, the lost box cannot be told from a gap, and nothing confirms the rest. A fix needs the whole layout in each label, which is a new format. None was tried.
The error is true, and takes the loss of both disks.

**What to do.** Open the round once in its old layout, and then in the new one.

**Test.** `known_issue_a_lost_block_fails_every_open_in_another_layout`.
