# Each turn that waited kept a whole slab

**Found by** the main job on [500 real hosts](rotation-on-real-machines.md#500-hosts), where the fullest rank had 396 MiB against a bound of 357. No release has the fault.

**Cause.** The outbox took room for the longest message, which is a whole slab of 1 MiB, for each turn that it began. It gave back the rest when the turn ended.
But the next turn needed a whole slab again, and slabs stay resident. So a full outbox of 8 MiB kept a slab for each of its turns, and shorter turns made that worse.

**Fix.** A turn gets room for a quarter more than the last one had, and doubles that if it must. The same job then took 264 MiB.
On one machine, this job's fullest rank went from 134 MiB to 42. `short_turns_that_wait_take_no_slab_each` holds the outbox to it.

```sh
COSCATTER_LINKS=slow bench/throttled 100x1 25 calm --writes 8e5 --cells 1e7 --warmup 0 --steps 1
```

**Why no test saw it.** Jobs of many hosts on one machine have small budgets, and so short messages, or too little input to come near the bound.
