# Unloading the library, slow fork handlers, a vast layout on one rank, and a file left open

**Found by** testers of other fixes, who saw or suspected each in passing.

| how it showed | cause | fix | test |
|---|---|---|---|
| Each `dlclose` leaked 64 KiB. | The library's heap outlasts it, and the next load begins another. | The shared library stays loaded (`-z nodelete`). | `test_loading_and_unloading_the_library_again_and_again_takes_no_more_memory` |
| One rank's layout of 2^64 - 1 cells failed the round as *out of memory* of another rank. | A rank that lacked memory for its call reported only that, so its call was never compared. | It reports its call too, and for such a layout a *mismatch* comes first. At first it did for any shortage, with which a tester got a rank of the majority named. | `a_layout_that_differs_is_a_mismatch_even_if_no_memory_could_hold_it` |
| By reading: the file of a dropped block could stay open, with its pages, until 70 newer ones had come. | `MemoryFile::drop` waits for no lock, and did nothing if another thread had the list. | That thread closes the file. | `a_file_is_closed_though_its_array_goes_while_another_thread_has_the_list` |

`MemoryFile::drop` could not close a wrong descriptor: it compared the address of an `Arc`, which its own `Weak` keeps from being used again.
The allowance for [a voter that has stored an heir of the running epoch](bug-51-history-forked-by-a-restore.md) had no test. It now has `a_voter_that_has_stored_an_heir_of_the_running_epoch_is_not_lost_and_one_of_a_rival_is`.

**Cost.** `dlclose` frees nothing. Not measured.

**Tests.** All four failed without their fixes.

## Open: a slow fork handler from before the first join

Handlers that are older than ours run while ours hold the registry of descriptors, which the engine needs to open or close a socket. So a slow one gets its rank named as *unreachable*.

Setting ours when the library is loaded was tried, and **undone**. A tester then deadlocked `fork` in a Rust program whose allocator holds its own lock across a fork, since the registry allocates under its lock.
That order needs a registry that allocates nothing, and would still not help a library that comes by `dlopen`. Without the lock, a child could not tell which descriptors to close: `fork` copies the table and the memory at different times.
`known_issue_a_slow_fork_handler_from_before_the_first_join_holds_up_no_link` shows it.
