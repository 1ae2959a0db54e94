# Bug: a plugin's join hung in `dlopen`, and its close was not noted in `dlclose`

**Found by** a tester of the clients.

**How it showed.** A join in the constructor of a library that `dlopen` loads never returned, or blamed the disk. A bare world that was closed in a destructor under `dlclose` stalled for 3 s,
and some ranks ended without the note of that close. Their script's next world then never formed.

**Cause.** A thread of Rust's takes the loader's lock before it runs any code of ours, and there the caller holds that lock.

**Fix.** A join first sees that a new thread runs. If none has by its timeout, it fails, and names `dlopen`. It can't succeed there: the engine needs thread-local variables with destructors, which take that lock too.
The close is noted by a thread of the C library's, which takes none. To start that thread at the join would have cost every bare rank a malloc arena.

**Cost.** One more short thread in each join, whose stack and arena the next one gets. Not measured.
With this and the larger `Case`, a join overflowed the 32 KiB of `a_small_stack_is_enough`. A thread's body now goes to the heap before it is started, and that case passes with 28 KiB.

**Tests.** `test_a_join_in_a_constructor_under_dlopen_ends_at_its_timeout_and_says_why` and `test_a_bare_world_that_is_closed_as_its_plugin_is_unloaded_notes_its_close` in `bindings/tests/test_hosts.py`.
Without the fix the first hangs, and the second finds no note. The tester's two scripts pass.
