# Open in part: upgrades on a full disk waited for ever

**Found by** a recheck of [the fencing of earlier releases](bug-unfenced-writers.md). These were regressions of that fix, and in no release.

**How it showed.** With stores of 0.2.0 on a full shared disk, 5 of 10 starts of 8 ranks timed out, and so did their next starts. So did upgrades after repeated kills, or with no free inode. Nothing was lost.

| cause | fix | test |
|---|---|---|
| An incomplete reserve kept every free block. | It gives them back. | `a_reserve_that_cannot_be_completed_gives_its_room_back` |
| A quick rank's reserve took the room that slower ranks had cut from their old files, which each can do only once. | A start that finds no whole reserve fills it only at its first block. By then all ranks have saved. | `an_upgraded_store_takes_no_room_for_a_reserve_before_its_job_has_joined` |
| Each killed start left a file in the room that had been cut. | A start that lacks room removes those files but the last, once its own has fenced them. | `an_upgrade_on_a_full_disk_resumes_after_many_kills_at_any_step` |
| Every upgrade needed two new files. | Where the lock shows that the last writer has ended, it can go on in the old file, spare slot first. | `an_upgrade_needs_no_inode_if_the_last_writer_is_known_to_have_ended`, `the_first_write_of_an_upgrade_in_place_spares_the_only_slot_of_the_release` |

The first test of each row failed before, on a real full tmpfs. The start of 8 ranks was not run again, and `tests/model.rs` does not have the removal of abandoned files.

**Wrong guess.** Emptying the abandoned files would keep their numbers. But a hung start's save in such a file could still count, while one in a removed file cannot.

**Cost.** An upgraded store has no reserve until it is given a block.

## What stays

- After a reboot or a move, or with format 4 or older, nothing shows that the writer has ended. The upgrade then waits for two inodes, since that writer could overwrite any file that it has:
  `known_issue_an_upgrade_beside_a_writer_that_may_hang_waits_for_an_inode`.
- By reading, the last abandoned file can leave too little room for a state of over 4 KiB. That has no test.
