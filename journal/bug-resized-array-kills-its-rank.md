# A NumPy array that was resized during a call killed its rank

**Found by** a review of what the binding assumes: that NumPy resizes no array to which it holds a reference.

**Cause.** `resize(refcheck=False)` frees the memory even of a read-only array that has views. The round then read or wrote freed pages, against promise 19.

**Fix.** NumPy refuses to resize an array that has a weak reference, whatever `refcheck` says. Each call follows its arrays' bases to the owner of the memory, and holds such a reference to that (`pinned.rs`).
If the owner is a `bytearray` or an `mmap`, it holds a `memoryview`. That covers inputs, outputs, fields, and the items of checkpoints.

**Test.** `test_no_array_is_resized_while_a_call_uses_it`.

**What stays.** `__setstate__` frees an array's memory whatever refers to it. Behind a bare pointer or a DLPack capsule, no owner can be found.
