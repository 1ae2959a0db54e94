# A stored job's join overflowed a stack of 32 KiB

**Found by** the bindings' tests, three times, before any release had it.

**How it showed.** SIGSEGV while the local socket was named, or the store's thread was started.

**Cause.** One frame of 8 KiB had room for all the parts of the engine, and lay under the calls that made them. Each mend left under 100 bytes, so the next new field overflowed again.

**Fix.** Each large part is made in a frame of its own, and comes back in a box (`os/stack.rs`). On a painted stack, a debug build's join from C now touches 26,280 bytes, with glibc's own 4 KiB, and before that 32,680. A release build's touches 26,600.

**Not chosen:** the whole join on a stack of the library's. The program's signal handlers would run on that, or be blocked for as long as a disk hangs.

**Test.** `test_hosts[a_small_stack_is_enough]`, unchanged.
