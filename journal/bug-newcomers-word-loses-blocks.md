# A job gave up blocks on the word of an empty newcomer

**Found by** a test of [the rule for missing stores](bug-restart-on-replaced-stores.md).

**How it showed.** Two hosts moved to empty stores in overlapping recoveries. The job went on with committed blocks *lost*, though nothing was declared and the old stores were whole.

**Cause.** A rank that was still fetching asked the other holder's new process. That answered that it was fetching too, so the rank gave the block up. It then told the recovery that the block was lost already, which let the newcomer in. The first guesses were the claim for later rounds, and `demand_holders`.

**Fix.** A process that no epoch has admitted answers that it is busy, so the block stays wanted.

**Test.** `a_process_that_no_epoch_has_admitted_rules_out_no_block` holds that answer, and fails without the fix. The case on real processes lost blocks in 4 of 6 runs of 40 s before, and in none of 6 after.

**A second reading** found no other way for such a process to deny a block: fetches, restores and reads all ask `lack`. Nor can its *busy* stall a declared loss, since no recovery waits for a repair, and each epoch asks afresh.
A refusal names no epoch, though. So a rank that has missed an epoch still believes a holder that this epoch has admitted, until it joins one itself. No loss was found from that, and no test was written for it.
