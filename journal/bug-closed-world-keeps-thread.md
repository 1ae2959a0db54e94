# A result kept a thread and a descriptor of its closed world

**Found by** a test of the clients.

**How it showed.** A sweep that kept each case's result had 248 threads with no world open, and its next join ran out of descriptors.

**Cause.** A result holds its world's request queue, which owned the engine's waker and the thread of the logs.

**Fix.** The engine owns them, and the queue refers to them weakly.

**Test.** `test_closed_worlds_and_their_results_keep_no_thread_and_no_descriptor`, which fails on release 0.2.0.
