# An unreadable last copy held up all rounds without an error

**Found by** a test of [an earlier fix](bug-unreadable-file-stalls-partner.md), which left this case.

**How it showed.** A rank came back with an empty disk, and the only other copy of a block gave read errors and was not in memory. The rank never caught up, and every round waited, with only a warning.

**Cause.** Only a refusal of a rank's own disk failed a round.

**Fix.** Once the holder has refused for a whole timeout, each further refusal fails a round as *disk*, and names the holder. That holds for scatters and for the checkpoint.
Rounds do not go on instead: none may commit before the rank has its copies, and the error may pass, so the block is not given up. The rank's join still ends at its own timeout.

**Cost.** A holder that lacks descriptors or memory for that long fails rounds too. The fault's fixed words speak of writing, and its text then of reading.

**Test.** `rounds_fail_and_name_the_holder_while_a_last_copy_cannot_be_read_and_commit_once_it_can`.
