# A limit on file size that fell during `local` could end the program

**Found by** reading, as a sibling of the same race in the join.

**How it showed.** Only in its test: SIGXFSZ ends the process.

**Cause.** A block's memory file looked at `ulimit -f` when it was made, and was written later. A caller that writes a store in memory looked first in the same way.

**Fix.** Both write under `growing_a_file`, which discards the signal, and has moved to `coscatter-os`.

**Test.** `a_limit_on_the_size_of_files_that_comes_before_an_array_moves_ends_no_program`. The race in the store has no test.

**Cost.** Up to three system calls for each 2 MiB that move, and one more for a write to a store in memory.
