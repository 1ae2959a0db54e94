# A single seed whose name was a loopback address on its machine was never reached

**Found by** the check of ordinary ways to launch.

**How it showed.** With `127.0.0.1 n0` in that machine's `/etc/hosts`, or `127.0.1.1 n0` and a container's bridge, the join timed out and blamed the seeds and the key.

**Cause.** In the first case the rank listened only on the loopback. In the second it took whichever outward address came first.

**Fix.** Both mean the machine's own name. It takes its only outward address, or with a warning that of its default route. With neither it asks for `COSCATTER_INTERFACE`.

**Test.** `test_a_seed_that_is_the_loopback_by_name_is_served_outwards_or_refused`.

**Cost.** A job on one such machine is asked too, unless its seed is `localhost`.
