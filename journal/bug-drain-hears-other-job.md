# A drain succeeded on another job's word

**Found by** an outside test of the operator's commands. Two jobs on one machine shared a key. The drain exited with 0, though nothing had moved.

**Cause.** It asked all local ranks with that key, and took any "no such host" for success.

**Fix.** `drain` and `status` ask which job is meant, unless the seeds say so. A drain hears one history, and no reply of an older epoch.

**Test.** `test_a_drain_asks_which_of_two_jobs_with_its_key_is_meant` in `bindings/tests/test_moves_drains.py`, which fails on 0.2.0.
