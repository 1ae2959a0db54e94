# Bug: a serial tool, or a full disk, split the launcher's default store

**Found by** a tester of the operator's tools. The removal and the full disk were its leads.

**How it showed.** Rank 0 ran a tool as a world of one, while the others waited in their join. The job then committed in two folders, and the printed command stopped as *log lost*.
If the tool closed beside an open job, the launcher removed that job's stores. On a full disk a close made no folder for the next world, which another rank's close could make a moment later.

**Cause.** The folder has one count of closes, whichever ranks took part, and a close had to make a folder to raise it.

**Fix.** A world with fewer ranks than the launch has a subfolder for its size and its launched rank, so tools on several ranks don't share one either (`temporary.rs`).
The next world's folder is made at the join, and the close only renames it.

**Cost.** One `mkdir` and one empty file for each rank at the join; not measured. Where a rename can't refuse to replace, as on NFS, the close still makes the folder.

**Tests.** In `crates/coscatter-cli/tests/worlds.rs`: `a_serial_tool_on_one_rank_does_not_split_the_default_store`, `the_close_of_a_serial_tool_leaves_the_stores_of_a_job_that_is_open` and
`a_close_on_a_full_disk_still_gives_the_next_world_its_own_folder`, which uses up a tmpfs's inodes, and looks at the folder of one rank. All failed without the fix.
