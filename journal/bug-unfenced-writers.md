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

## Processes of earlier releases

Two cases were left at first, and a third was found by reading. Now no save goes to a file that an earlier release wrote, unless its writer is [known to have ended](bug-reserve-starves-upgrade.md).

| case | cause | fix | test |
|---|---|---|---|
| Any release, with a successor on the file server's full disk | Such a store has no reserve, so it passed for a local one, and both wrote to one file. | The start cuts the unused last 32 KiB off the old file. The new one takes only what the state needs, until the old one has gone. So does any start whose reserve is empty. | `an_upgrade_on_a_full_disk_fences_the_earlier_release_with_room_from_its_file`, `a_start_on_a_full_file_server_never_goes_on_in_the_file_of_an_earlier_release` |
| Format 4 or older, with a successor on the file server, even with room | Its state names no writer, so nothing called for a new file. | An earlier format does. | `an_upgrade_writes_nothing_to_the_state_file_of_the_release_and_removes_it` |
| The same, with a save between the last look and the removal | Only a second look after the removal found it, and a kill could come first. | A lease (`F_SETLEASE`) makes the look and the removal one step. It is refused while anybody has the file open for writing, and then the start waits. The second look is gone. | `a_save_of_format_4_is_kept_though_its_successor_is_killed_one_step_later`, `a_start_on_the_file_server_waits_while_a_process_of_format_4_has_its_file_open` |
| The same, with a successor on a network | A client can neither bar writers nor read a file that is really gone. | The store is refused until the operator has ended the old processes and run `coscatter store restore`. | `a_store_of_format_4_on_a_network_is_refused_unchanged_until_it_is_restored` |

**Wrong guesses.** This page said that no fix was possible for format 4. Marking the store as doubtful during the removal was weighed too, but then a plain kill during an upgrade could need an operator.
The first draft claimed the room of only one slot, and 5 of 27 upgrades on a full disk then stopped, since another rank took the rest. Now 100 of 100 resume.
The tests of this table were not run without the fixes. Expected failures had shown its first and third cases.

**Cost.** Every upgrade makes a new state file. Stores from before 0.1 need one command on a network file system.
NFS 3 was imitated by opening the file for each write, for lack of a server.

## What stays

- A start waits if another writer takes the room that it has freed, or if no inode is left: `known_issue_a_start_on_a_network_waits_while_others_take_all_the_room_that_it_frees`.
  It cannot do without: the hung process may overwrite every file that it has, so a save needs a new one.
- NFS with `nocto` was not tried, for lack of a client. Its reply to a change of attributes should drop the cache as well.
