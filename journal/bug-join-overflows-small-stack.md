# A stored job's join overflowed a stack of 32 KiB

**Found by** the bindings' tests, on a debug build, before any release had it.

**How it showed.** SIGSEGV while the local socket was named.

**Cause.** The frame that starts the engine had reached 8 KiB. Which change tipped it over was not traced.

**Fix.** Its large values are boxed one by one, and the key's hasher has a frame of its own. The margin that is left was not measured.

**Test.** `test_hosts[a_small_stack_is_enough]`, unchanged.
