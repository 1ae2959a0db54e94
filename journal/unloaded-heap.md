# An empty heap is unmapped as the library is unloaded

**Decision.** The allocator counts its live allocations. A destructor, which runs after those of the plugin that holds the library, unmaps the heap if there are none.

| option | | |
|---|---|---|
| Keep a plugin loaded from its first call | It takes the loader's lock in calls that take none, perhaps within `dlclose`. | not built |
| Keep it loaded from its load | No such plugin could be unloaded, even one that makes no call. | not built |
| Unmap the heap whenever it is empty | A loop that makes and frees a layout would map and unmap each time. | not built |
| Unmap it at the unload, whatever it holds | The same destructor runs at exit, under threads that still use it. A handle may outlive its plugin too. | not built |
| **Unmap it at the unload, if it is empty** | | built |

## The problem

A plugin that was linked with `libcoscatter.a`, and made layouts or settings but never joined, left its heap behind at each `dlclose`: 4,784 pages in 300 loads, or 64 KiB each.
One that joins [stays loaded](bug-unloaded-plugins.md), and so does the shared library.

## Details

The linker puts the library after the plugin's own objects, and destructors run in reverse. So a plain one of ours would run before the plugin had freed its last handles. Ours has the priority 100, which comes after all of a program's.
A plugin that never frees a handle still leaves the heap that holds it.

## Cost

One addition for each allocation and each release, under a lock that is held already. Not measured.

## Tests

In `bindings/tests/test_unloading.py`, the three cases of `test_a_static_plugin_that_never_joins_takes_no_more_memory_at_each_load` fail without the destructor.
`test_a_layout_outlives_the_static_plugin_that_made_it` holds that a heap in use stays.
