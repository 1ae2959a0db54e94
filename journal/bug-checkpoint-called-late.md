# The simulator called a recovery late while a checkpoint crossed narrow connections

**Found by** the simulator: seed 3098 of `--checkpoints`, and 889 of `--checkpoints --fault-mix=single`.

**Cause.** The check was wrong. Both jobs have a budget of 128 KiB, which no user can set, and so records of 512 bytes. In both, a rank had left the only host, and held the copies of all the others.
Under such a budget the check allows each awaited round the time that it takes in a second job without faults. But that job had all ranks on their first host, and its round was a checkpoint only by chance.

| seed | what took the time | allowed |
|---|---|---|
| 889 | a checkpoint of 4 s | 2 ms |
| 3098 | a fetch of 2.8 s, which promise 9 allows, and the next round | 4 ms |

**Fix.** The second job has the ranks where they now are, and a round of the same kind and sizes. Under such a budget the check also allows the time from a joining rank's first fetched record to its last, up to what the checkpoint needs.
A job that a user could run still gets 5 s and no more.

**Tests.** Both seeds pass. `a_checkpoint_is_allowed_about_the_time_that_it_takes_after_a_rank_has_moved` bounds the allowance on both sides; it needs the new function, so it was not run without the fix.
`a_recovery_that_is_100_ms_late_is_caught_under_any_budget` is unchanged.

**Cost.** None. The library is unchanged.
