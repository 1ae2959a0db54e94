# Bug 40: Python's copies passed the memory bound

**Found by** the review that opened this round.

**How it showed.** A `read` or a callback of 20 million cells took twice the bound. And the plain copies of `local` had been left out of promise 15.

**Cause.** Indices were widened all at once, as in Fortran's read. A block under 2 MiB lay on the heap, where no copy can share its pages.

**Fix.** Indices are lent in their own type. In a Python process, blocks from 32 KiB on are mapped, and small ones have files of their own for their copies. Promise 15 no longer leaves the copies out.

**Cost.** Up to 70 more descriptors in a Python program that holds many small results, and a few system calls for each `local`; not measured.

**Tests.** `test_indices_are_not_copied_beyond_the_memory_bound` and `test_the_locals_of_small_blocks_stay_within_the_memory_bound` in `test_python_arguments.py`, which fail without the fix.

## Blocks that get no file

**How it showed.** `local` was still a plain copy under `ulimit -f`, for blocks under 32 KiB, with fewer than 1,024 descriptors, or beyond 70 held results.
Sibling: each `open` of a sparse round had pages of its own for its `local`, without limit.

**Cause.** Linux has copy-on-write within a process only for files, and each file kept a descriptor.

**Fix.** Blocks are mapped from one page on. The oldest descriptor is closed for a new one, and there are up to 8,192 files each for small and for large blocks, which leaves the kernel's mappings to others.
What is still a plain copy is charged to a 64th of the budget, out of the slack, until it is dropped or its round expires. So is a sparse block's fifth copy, and each after it.
Beyond that share `local` raises `NoMemory`. Giving NumPy the block itself would break promise 3, and a mapping that can't be written would crash the rank.

**Cost.** Under `ulimit -f`, a block that is larger than both [its files](#limits-on-files) and the share has no `local`; `touched`, `merge_into` and `read` work. The array of a closed file is not recycled,
and a second `local` of its round is a plain copy, as is any beyond those 8,192; so those can be refused too. Not measured.
A tester of this fix met refusals with no limit set, since the newest files were closed and both sizes had one count. `test_a_kept_round_has_a_second_local_however_many_older_ones_are_held` holds the first, and fails without the fix.

**Tests.** Four in `test_python_arguments.py`, from `test_locals_stay_within_the_memory_bound_without_descriptors_to_keep` on. That under a limit on files was expected to fail, and now also takes a refusal. All fail without the fix.

A tester of that found that the oldest *file* was closed first, which is a kept round's if expired rounds get theirs later. Now that of the oldest *block* is, and a recycled array counts as its new block's.
The order is the process's, so a world that is idle beside a busy one can still lose its descriptors.
`test_the_last_commit_has_its_local_after_those_of_many_older_results` was expected to fail before. The test after it is for a recycled array.

## Limits on files

**Found by** a tester of operations, and a tester of the clients.

**How it showed.** A block of 160 MB had no `local` under a `ulimit -f` of 100 MB. And under a `ulimit -n` that the join had accepted, rounds failed as *disk* for good after 50 or 60 `local`s.

**Cause.** A block had one file. Up to 140 files stayed open, whatever else needed descriptors.

**Fix.** A block has up to 64 files, of whole huge pages, which are mapped side by side. The files of each size keep at most half of the descriptors that are free beyond the worlds' claims and the store's reserve.

A tester of that had a second `local` refused, since each part counted among the 70, and since a file that met another thread at the list was closed. Now blocks count, and a new file waits up to 50 ms for the list. `a_new_file_stays_open_though_another_thread_has_the_list` (`model/memory_file.rs`) fails without that wait.

**Cost.** Each new file counts the open descriptors, which before Linux 6.2 means listing them. With none to spare, arrays are not recycled, a block has one file at most, and a round's second `local` is a plain copy. Not measured.

**Still open:** a block that needs more files, or smaller ones. Each takes two of the process's mappings, and a plain copy would pass the bound.
`test_known_issue_a_block_has_its_local_under_a_tiny_limit_on_files` is expected to fail.

**Also open:** with no descriptor to spare, a round's second `local` is refused if it is over a 64th of the budget.
A private mapping takes a descriptor of the file, and one that was closed can be opened again only with privileges (`/proc/self/map_files`). `mremap` makes only shared mappings.
To keep the descriptor would take it from the store, and a plain copy would pass the bound. `test_known_issue_a_round_has_a_second_local_with_no_descriptor_to_spare` is expected to fail.
So is `test_known_issue_a_block_has_its_local_while_over_8000_others_are_held`. A higher bound on files would only move that limit, up to where the kernel refuses the engine its own mappings.

**Tests.** `bindings/tests/test_python_files.py`. They fail without the fix.
