# A plugin that was unloaded hung its host, or leaked until the host aborted

**Found by** a tester of the clients.

**How it showed.** 1. A plugin closed and freed a world in its destructor, and `dlclose` hung for good, after 3 to 72 worlds on a busy machine.
2. A plugin that was linked with `libcoscatter.a`, and called from a thread that then ended, leaked 92 KiB at each load. Before the 1,200th, Rust aborted for want of `pthread` keys.

**Cause.** 1: the drop waited for the thread for logs. That had not yet begun, and waited for the loader's lock, which `dlclose` holds.
2: only the shared library was marked to [stay loaded](bug-small-leads.md).

**Fix.** 1: the join waits until each lasting thread has used its thread-local variables: those for logs, the store, seeds and the record (`loader.rs`). The engine has by the time that it has joined.
The wait ends after 3 s, so a thread that gets no core for so long, and none until the `dlclose`, would still meet the lock.
2: a process's first join marks whichever shared object holds the library with `RTLD_NODELETE`.

**Cost.** A join waits for up to four threads to begin. Not measured. A plugin that holds the library and has joined keeps its variables across a `dlclose`, and its destructors run at exit.
That was already so while a world, or any thread that had called, was alive.

**Tests.** In `bindings/tests/test_unloading.py`: `test_a_young_world_is_freed_in_a_destructor_though_a_thread_is_slow_to_begin` and
`test_a_plugin_that_joins_with_the_static_library_takes_no_more_memory_at_each_load`. Both failed without their fixes.

## Open: a static plugin that never joins

One that only makes layouts still leaves a heap behind at each load. To mark it at any first call would take the loader's lock in calls that take none now, perhaps in the very `dlclose` that unloads it.
To mark it as it is loaded would keep every such plugin from being unloaded, even one that makes no call. Neither was tried. A plugin can be linked with `-Wl,-z,nodelete`.
`test_known_issue_a_static_plugin_that_never_joins_takes_no_more_memory_at_each_load` showed it. [A third way](unloaded-heap.md) has since closed it.
