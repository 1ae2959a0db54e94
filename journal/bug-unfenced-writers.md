# Hung writers on a shared store were not always fenced

**Found by** the design of [the numbered state files](state-files.md), which listed these cases as limits. In the first four, a save counted that no later start would find.

| case | cause | fix | test |
|---|---|---|---|
| sshfs with its cache | The listing after a save was up to 20 s old, and hid the successor's file. | Set the folder's time of access before each listing. A client drops its cache of a folder that it has changed. | `a_writer_is_fenced_though_its_machine_caches_listings`, on real sshfs |
| A start on the file server itself, with a full disk | It took its lock for proof, and went on in the hung writer's file. | A process on a network leaves `coscatter-reserve`. A store with that file is treated as shared everywhere. | `a_successor_on_the_file_server_waits_for_room_if_others_take_that_of_the_reserve` |
| Format 5, beside two first starts | The earlier start woke, and moved the later one's empty `state` aside. The old process then made its own. | The later start makes a folder of the name to which the earlier would move it. | `a_start_that_wakes_after_the_next_does_not_let_a_process_of_format_5_back_in` |
| Format 4 or older | It saves for as long as its file has a name, which was until the successor's first save. | That file is the state for as long as it exists. It is read before and after its removal, and the successor stops if it has changed. | `a_save_of_format_4_is_kept_at_whichever_step_of_a_takeover_it_comes` |
| A restart waited for room | The next state file needs 128 KiB. | The reserve holds that room. A start that has none empties it, and it is filled again once the old file has gone. | `starts_on_other_machines_and_on_the_file_server_fence_each_other_on_a_full_disk`, on a full tmpfs behind bindfs |

Each test was seen to fail with the fixes taken out.

**Weighed, and not built.** An empty numbered file as the token on a full disk: a hung writer's one late save overwrites both slots of the shared file.
A second link in place of the move of `state`: format 5 takes that for a copy, and renames a new file over it.

**Cost.** On a network, one more round trip for each listing, and 144 KiB a store. A store that was never on a network pays one listing as it opens. Neither was timed.

## What stays

- **Format 4 or older** loses a save that comes between the last look and the removal, if the successor is then killed before it has copied it, or if the file system cannot show it afterwards.
  NFS, and FUSE by default, hide an open file in place of removing it, so there the gap lies between the second look and the close. No fix is possible: such a process notices only that its file has no name, and no later start can read a file without one.
  The expected failure is `known_issue_a_save_of_format_4_is_lost_if_its_successor_is_killed_as_it_removes_the_file`.
- **A store that an earlier release wrote last** has no reserve. On a full disk its first start waits for room on a network, and on the file server goes on in the old file, since nothing tells it from a local store after a reboot:
  `known_issue_a_start_on_a_full_file_server_does_not_fence_a_process_of_an_earlier_release`.
- A start still waits if another writer takes the reserve's room first, or if no inode is left.
- NFS with `nocto` was not tried, for lack of a client. Its reply to a change of attributes should drop the cache as well.
