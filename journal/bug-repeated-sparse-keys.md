# Counting repeated keys in a sparse array took 2.5 kB a key

**Found by** a test of the data path.

**How it showed.** A million keys of 2^50, added 150 times each, took 2.5 GiB for a result of 15 MiB, whatever the budget.

**Cause.** A key with 32 writes passed for a crowded tile, and got a list that was merged only from 256 entries on.

**Fix.** Once a merger holds more than its real room, a full leaf of thin writes merges its repeats before it looks for crowds, and small parts go there and open no bucket. Lists are merged from 64 entries on. The writes that were merged away are counted in the owner's next receipt. 400,000 such keys now take 31 MiB under a budget of 32.

**Test.** `repeats_of_hashed_keys_take_no_memory_of_their_own`, with moved ranges, wide sums and located values.

**Cost.** One more sort of each full leaf, only beyond half the budget in an array that is far larger. It was not timed.
