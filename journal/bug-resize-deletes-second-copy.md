# A resize deleted a block's second copy before it had made a new one

**Found by** a test of the operator's tools on real processes.

**How it showed.** Four ranks were resized to three, and rank 0's disk was lost while they caught up. Rank 3's results and its part of the checkpoint were *lost*.

**Cause.** Annexed stores were emptied as the epoch began. Where the annexing rank had the other copy already, one file was left until the new partner had fetched it.

**Fix.** The epoch only unlocks them. Each block goes once both its proper holders confirm a sound copy, or once all ranks have caught up with no loss.

**Cost.** The old files take their room for as long as the fetch lasts. If the annexing rank dies meanwhile, they stay until the next start of the whole job annexes them again.

**Not taken.** Waiting only for all to catch up would stop a job whose disks need that room. Keeping the lock would shut out a rank that is restarted on that folder, and the others wait for it.

**Tests.** `a_resize_keeps_the_old_copies_until_the_new_holders_have_theirs`.
