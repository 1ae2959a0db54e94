# Unloading the library, slow fork handlers, a vast layout on one rank, and a file left open

**Found by** testers of other fixes, who saw or suspected each in passing.

| how it showed | cause | fix | test |
|---|---|---|---|
| Each `dlclose` leaked 64 KiB. | The library's heap outlasts it, and the next load begins another. | The shared library stays loaded (`-z nodelete`). | `test_loading_and_unloading_the_library_again_and_again_takes_no_more_memory` |
| A slow `pthread_atfork` handler of the program's got its rank named as *unreachable*. | Handlers that are older than ours run while ours hold the registry of descriptors, which the engine needs to open or close a socket. Ours were set at the first join. | They are set when the library is loaded. | `a_slow_fork_handler_holds_up_no_link` |
| One rank's layout of 2^64 - 1 cells failed the round as *out of memory* of another rank. | A rank that lacked memory for its call reported only that, so its call was never compared. | It reports its call too, and a *mismatch* comes before *out of memory*. | `a_layout_that_differs_is_a_mismatch_even_if_no_memory_could_hold_it` |
| By reading: the file of a dropped block could stay open, with its pages, until 70 newer ones had come. | `MemoryFile::drop` waits for no lock, and did nothing if another thread had the list. | That thread closes the file. | `a_file_is_closed_though_its_array_goes_while_another_thread_has_the_list` |

`MemoryFile::drop` could not close a wrong descriptor: it compared the address of an `Arc`, which its own `Weak` keeps from being used again.
The allowance for [a voter that has stored an heir of the running epoch](bug-51-history-forked-by-a-restore.md) had no test. It now has `a_voter_that_has_stored_an_heir_of_the_running_epoch_is_not_lost_and_one_of_a_rival_is`.

**Cost.** `dlclose` frees nothing. Every `fork` of a program that has loaded the library takes an uncontended lock. Not measured.

**Tests.** All five failed without their fixes.

## Open: a handler that is older than the library

No handler can be set in front of one that exists. Without the lock, a child could not tell which descriptors to close: `fork` copies the table and the memory at different times.
An engine that put off its opens and closes would not fall silent, but could still make no link. `known_issue_a_slow_fork_handler_that_is_older_than_the_library_holds_up_no_link` shows it.
