# A rank gave up a copy that its owner wrote again in mid-fetch

**Found by** a test of the store on real processes.

**How it showed.** An owner's file was damaged at 70%, and its partner restarted on an empty disk. The partner joined without the copy, and the next lost disk lost the block.

**Cause.** The owner stored the block again from its memory, in other records, and the fetch went on at the same number. The pieces overlapped, and that counted as a holder without the block.

**Fix.** Each batch carries the stamp of its file, and a fetch starts again if that changes. A holder that gives no records says why, and only one that lacks the block counts towards a loss.

**Cost.** Such a fetch is repeated.

**What remains.** One writing that passes all its checksums and is still no block counts as missing. No later try could give anything else.

**Tests.** `a_fetch_starts_again_if_the_holder_has_written_the_block_anew`,
`an_empty_partner_gets_the_blocks_that_their_owner_has_only_in_memory_and_in_bad_files`.
