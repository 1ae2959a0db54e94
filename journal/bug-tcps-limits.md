# The manual promised more of TCP's limits than kernels give

**Found by** a review of what the code assumes of other things. No round was wrong, and none failed.

**`TCP_USER_TIMEOUT` also ends a connection whose window stays closed.** A rank with full sockets was paused for 7.5 s, within the timeout of 10 s. Its peer's connection had ended by then, and the round committed after 9 s, in both of two runs.

**`TCP_RTO_MAX_MS` needs Linux 6.15.** With that option refused by a preloaded `setsockopt`, `cargo xtask chaos --seconds 90 --seed 1 --only cut partition short_pause` passed: two jobs with 50 cuts, 30 partitions and 21 pauses.
The next commit came at most 2.4 s after a fault's end. No older kernel was run.

**Fix.** The reference says both. An option's error is passed over in silence only if it means that the system lacks or forbids the option.
