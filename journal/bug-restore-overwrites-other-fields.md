# Python: a restore into some fields overwrote the others

**Found by** a test of the clients.

**How it showed.** `restore(saved, out=particles[["x", "v"]])` put the old masses back too.

**Cause.** NumPy shows the other fields as padding, and all bytes were restored.

**Fix.** Items whose dtype has gaps are restored into a new array, and then assigned.

**Test.** `test_a_restore_into_some_fields_leaves_the_others_alone`, which fails on release 0.2.0.
