# A read error on an owner's file stalled its partner, though the block was in memory

**Found by** reading how fetches are served.

**How it showed.** With lasting EIO on the owner's file, a partner that lacked the copy never caught up, and no round began.

**Cause.** The wait: the holder kept the fetch, and tried the same file every 200 ms for ever.

**Fix.** A file that gives errors counts as lacking, so the block is stored again from memory or from the other copy. The old file stays until the new one is sealed.
If no holder can give a better one, rounds go on, and the file is tried until it reads.

**Cost.** The block takes its room twice for a moment. If the disk refuses that, rounds fail as *disk*.

**What remains.** A rank waits, and names the holder, while the last copy is unreadable and cannot be written again, and [rounds fail](bug-unreadable-last-copy-hangs.md). Fetches are not served from memory.

**Tests.** `an_empty_partner_gets_the_blocks_that_their_owner_has_only_in_memory_and_in_bad_files`,
`two_unreadable_copies_are_both_kept_and_hold_up_neither_callers_nor_rounds`,
`an_unreadable_file_outlasts_a_new_writing_that_is_discarded_and_is_reported_once_it_reads_again`.
